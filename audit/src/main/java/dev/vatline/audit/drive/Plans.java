package dev.vatline.audit.drive;

import dev.vatline.audit.vats.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws one random plan. */
final class Plans {
    private static final int DEEPEST = 5;
    private static final int MOST_MOVES = 60;

    private final Random random;
    private int notes;
    private int moves;

    Plans(Random random) {
        this.random = random;
    }

    int notes() {
        return notes;
    }

    /** Half of the plans open with a race between the first promise's outcome and a note that is sent as it settles. */
    List<Move> draw() {
        List<Move> plan = new ArrayList<>();
        if (random.nextBoolean()) {
            Move settle = new Move.Wait(false);
            Move send = new Move.Send(notes++, Move.Style.ONE_WAY);
            List<Move> race = switch (random.nextInt(3)) {
                case 0 -> List.of(settle, send);
                case 1 -> List.of(settle, pass(List.of(send), Move.Return.NEVER));
                default -> List.of(pass(List.of(settle), Move.Return.AS_RESULT), settle, send);
            };
            plan.add(pass(race, Move.Return.NEVER));
        }
        plan.addAll(draw(0));
        return plan;
    }

    private Move pass(List<Move> plan, Move.Return back) {
        return new Move.Pass(random.nextInt(Cluster.KERNELS), plan, back);
    }

    private List<Move> draw(int depth) {
        List<Move> plan = new ArrayList<>();
        for (int left = 2 + random.nextInt(6); left > 0 && moves < MOST_MOVES; left--) {
            moves++;
            plan.add(
                    switch (random.nextInt(depth < DEEPEST ? 11 : 8)) {
                        case 0, 1, 2, 3, 4 -> new Move.Send(notes++, any(Move.Style.values()));
                        case 5, 6 -> new Move.Wait(random.nextInt(4) > 0);
                        case 7 -> new Move.Sleep(random.nextInt(80));
                        default -> pass(draw(depth + 1), any(Move.Return.values()));
                    });
        }
        return plan;
    }

    private <T> T any(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
