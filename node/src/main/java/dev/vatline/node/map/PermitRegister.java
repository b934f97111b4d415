package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.log.raft.Permit;
import dev.vatline.log.raft.Reserve;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The keepers' list of each kernel's latest {@link Permit}, in their group's rows. A reserve must be decided only once, and an
 * override of the map can lose a decision. So the list has a random id, which each reserve names, and an override begins a new list.
 */
final class PermitRegister {
    private static final byte ROWS = 24;
    private static final byte[] HEADING_ROW = {ROWS};

    /** @param term the keepers' term in which the list was begun */
    private record Heading(long id, int term) {}

    private final Leadership leadership;
    private final int term;
    private final RandomGenerator random;
    private long id;

    /** The kernels whose permits have yet to commit, oldest first. */
    private final Queue<Integer> uncommitted = new ArrayDeque<>();

    PermitRegister(Leadership leadership, int term, RandomGenerator random) {
        this.leadership = leadership;
        this.term = term;
        this.random = random;
        byte[] row = leadership.rows().get(HEADING_ROW);
        Heading saved = row == null ? null : Decoder.whole(row, in -> new Heading(in.number(), in.count()));
        if (saved == null || Replica.isOverrideBetween(saved.term, term)) {
            beginAgain();
        } else {
            id = saved.id;
        }
    }

    long id() {
        return id;
    }

    /** For keepers that may have lost commits. */
    void beginAgain() {
        id = random.nextLong(1, Long.MAX_VALUE);
        leadership.rows().put(HEADING_ROW, new Encoder().number(id).number(term).finish());
        leadership.commit(() -> {});
    }

    /** Records a permit unless its reserve may have one, and runs {@code then} once all has committed. */
    void decide(int kernel, Permit wanted, Runnable then) {
        Permit last = read(kernel);
        Reserve reserve = wanted.reserve();
        boolean isUndecided = last == null
                || last.reserve().register() != id
                || last.reserve().since().isBehind(reserve.since());
        if (reserve.register() == id && isUndecided) {
            leadership.rows().put(rowOf(kernel), wanted.encode(new Encoder()).finish());
            uncommitted.add(kernel);
            leadership.commit(uncommitted::remove);
        }
        leadership.commit(then);
    }

    /** A kernel's latest permit, if that has committed. */
    @Nullable
    Permit committed(int kernel) {
        return uncommitted.contains(kernel) ? null : read(kernel);
    }

    private @Nullable Permit read(int kernel) {
        byte[] row = leadership.rows().get(rowOf(kernel));
        return row == null ? null : Decoder.whole(row, Permit::decode);
    }

    private static byte[] rowOf(int kernel) {
        return new Encoder().tag(ROWS).number(kernel).finish();
    }
}
