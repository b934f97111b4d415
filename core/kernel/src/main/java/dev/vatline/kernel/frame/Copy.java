package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reference on its way from one holder to another. Whoever has it must adopt it, move it on or discard it, once. */
public sealed interface Copy {
    /** More than a copy takes beside its lists, its past and its outcome. */
    int FIXED_BYTES = 48;

    /** The stored forms of a promise's copy. The first has its watch as its fence. */
    int BEHIND_WATCH = 0;

    int SETTLED = 1;
    int WITH_FENCE = 2;

    /** Stands where an object's home would. */
    int KIN_FOLLOWS = Names.MAX_KERNELS;

    int KIN_BYTES = 24;

    long name();

    /**
     * An object or a resolver.
     *
     * @param home where its giver sends to, which its vat may have left
     * @param weight its share of the home's count
     * @param fence what the recipient's frames must follow
     * @param kin see {@link dev.vatline.wire.Act.Kin}
     */
    record OfObject(
            long name,
            int home,
            long weight,
            long[] fence,
            @Nullable LabelId kin) implements Copy {
        public OfObject(long name, int home, long weight, long[] fence) {
            this(name, home, weight, fence, null);
        }
    }

    /**
     * An unresolved promise. The giver has sent a watch for the recipient's kernel, and that added one to its count.
     *
     * @param watch the position of that watch, which the frame that gives the count back must follow
     * @param fence what all the recipient's frames must follow
     * @param past the calls that the recipient's must follow, or null if there are none
     */
    record OfPromise(
            long name,
            int home,
            long watch,
            long[] fence,
            long ticket,
            @Nullable Past past) implements Copy {}

    /** A promise that has settled. It is plain data, and its home may have forgotten it. */
    record Settled(long name, long[] via, Outcome outcome) implements Copy {}

    static boolean hasTickets(List<Copy> copies) {
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i) instanceof OfPromise) {
                return true;
            }
        }
        return false;
    }

    static long sizeBytes(List<Copy> copies) {
        long total = 0;
        for (int i = 0; i < copies.size(); i++) {
            total += FIXED_BYTES
                    + switch (copies.get(i)) {
                        case OfObject object ->
                            (long) Long.BYTES * object.fence.length + (object.kin == null ? 0 : KIN_BYTES);
                        case OfPromise promise ->
                            (long) Long.BYTES * promise.fence.length + (promise.past == null ? 0 : Past.BYTES);
                        case Settled settled -> (long) Long.BYTES * settled.via.length + settled.outcome.sizeBytes();
                    };
        }
        return total;
    }

    default void write(Encoder out) {
        out.name(name());
        switch (this) {
            case OfObject object -> {
                if (object.kin != null) {
                    object.kin.write(out.number(0).number(KIN_FOLLOWS));
                    out.number(object.home);
                } else if (object.home != Names.maker(object.name)) {
                    out.number(0).number(object.home);
                }
                out.number(object.weight).names(object.fence);
            }
            case OfPromise promise -> {
                boolean hasFence = promise.fence.length != 1 || promise.fence[0] != promise.watch;
                out.tag(hasFence ? WITH_FENCE : BEHIND_WATCH)
                        .number(promise.home)
                        .name(promise.watch);
                if (hasFence) {
                    out.names(promise.fence);
                }
                out.name(promise.ticket).optional(promise.past, Past::write);
            }
            case Settled settled -> settled.outcome.write(out.tag(SETTLED).names(settled.via));
        }
    }

    static Copy read(Decoder in) {
        long name = in.name();
        return switch (Names.kind(name)) {
            case OBJECT, RESOLVER -> readObject(name, in);
            case PROMISE -> readPromise(name, in);
            case RECORD -> throw new MalformedException(Names.show(name) + " cannot be passed");
        };
    }

    private static Copy readPromise(long name, Decoder in) {
        int form = in.below(WITH_FENCE + 1);
        if (form == SETTLED) {
            return new Settled(name, in.names(), Answer.readFinal(in));
        }
        int home = in.below(Names.MAX_KERNELS);
        long watch = in.name();
        long[] fence = form == WITH_FENCE ? in.names() : new long[] {watch};
        return new OfPromise(name, home, watch, fence, in.name(), in.optional(Past::read));
    }

    /** A zero in place of the weight says that a home comes first. Without one, the home is the maker. */
    private static OfObject readObject(long name, Decoder in) {
        int first = in.count();
        int home = first == 0 ? in.below(KIN_FOLLOWS + 1) : Names.maker(name);
        LabelId kin = home == KIN_FOLLOWS ? LabelId.read(in) : null;
        home = kin == null ? home : in.below(Names.MAX_KERNELS);
        int weight = first == 0 ? in.count() : first;
        if (weight == 0) {
            throw new MalformedException("a copy has no weight");
        }
        return new OfObject(name, home, weight, in.names(), kin);
    }

    /** Reads the copies of a value, and checks that they leave out nothing that it or they mention. */
    static List<Copy> readCovering(long[] references, Decoder in) {
        List<Copy> copies = in.list(Copy::read);
        if (references.length == 0 && copies.isEmpty()) {
            return copies;
        }
        Set<Long> missing = new HashSet<>();
        Arrays.stream(references).forEach(missing::add);
        for (Copy copy : copies) {
            if (copy instanceof Settled settled) {
                Arrays.stream(settled.outcome.references()).forEach(missing::add);
            }
        }
        copies.forEach(copy -> missing.remove(copy.name()));
        if (!missing.isEmpty()) {
            throw new MalformedException("a value mentions a reference that did not come with it");
        }
        return copies;
    }
}
