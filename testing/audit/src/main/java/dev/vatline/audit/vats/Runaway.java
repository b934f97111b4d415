package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.ArrayList;
import java.util.List;

/** The one kind of {@link Culprit}. */
public final class Runaway extends Durable<Void> implements Culprit {
    private int turns;
    private Object hoard = "";

    @Override
    public Promise<Integer> commit(Excess excess, Target target, Note note) {
        turns++;
        target.tell(note);
        hoard = switch (excess) {
            case NONE -> hoard;
            case ENDLESS_LOOP -> loop();
            case ENDLESS_RECURSION -> recurse(Integer.MAX_VALUE);
            case ENDLESS_ALLOCATION -> allocate();
            case CAUGHT_LOOP -> loopAndCatch();
            case DEEP_VALUE -> nest(200);
        };
        return Promise.of(turns);
    }

    private static long loop() {
        long odd = 1;
        while (odd != 0) {
            odd += 2;
        }
        return odd;
    }

    private static long loopAndCatch() {
        try {
            return loop();
        } catch (RuntimeException | Error _) {
            return 0;
        }
    }

    private static int recurse(int depth) {
        return depth == 0 ? 0 : 1 + recurse(depth - 1);
    }

    private static int allocate() {
        List<byte[]> blocks = new ArrayList<>();
        while (blocks.size() < Integer.MAX_VALUE) {
            blocks.add(new byte[64 * 1024]);
        }
        return blocks.size();
    }

    private static Object nest(int depth) {
        return depth == 0 ? "" : List.of(nest(depth - 1));
    }
}
