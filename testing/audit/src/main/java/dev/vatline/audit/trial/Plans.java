package dev.vatline.audit.trial;

import dev.vatline.audit.vats.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws one random plan. */
final class Plans {
    private static final int DEEPEST = 5;
    private static final int MOST_MOVES = 60;

    private final Random random;
    private final int actors;
    private int notes;
    private int moves;

    Plans(Random random, int actors) {
        this.actors = actors;
        this.random = random;
    }

    int notes() {
        return notes;
    }

    List<Move> draw(int depth) {
        List<Move> plan = new ArrayList<>();
        for (int left = 2 + random.nextInt(6); left > 0 && moves < MOST_MOVES; left--) {
            moves++;
            plan.add(
                    switch (random.nextInt(depth < DEEPEST ? 11 : 8)) {
                        case 0, 1, 2, 3, 4 -> new Move.Send(notes++, any(Move.Style.values()));
                        case 5, 6 -> new Move.Wait(random.nextInt(4) > 0);
                        case 7 -> new Move.Sleep(random.nextInt(80));
                        default -> new Move.Pass(random.nextInt(actors), draw(depth + 1), any(Move.Return.values()));
                    });
        }
        return plan;
    }

    private <T> T any(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
