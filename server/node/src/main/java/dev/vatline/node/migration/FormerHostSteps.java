package dev.vatline.node.migration;

import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats 1 and 2 could save three steps in the making of a vat that hosts no longer have. Each becomes its successor. */
final class FormerHostSteps {
    private static final int CBOR_TEXT = 0x60;
    private static final byte CBOR_TWO_BYTES = 0x19;
    private static final byte[] NO_ARGUMENT = {};

    private FormerHostSteps() {}

    static void migrate(StoredGroup kernel, Rows.Row row) {
        Key key = Key.of(row.key());
        if (!Names.isSystemVat(key.major())) {
            return;
        }
        Table<Continuation> steps = kernel.table(Space.CONTINUATIONS, Continuation::write, Continuation::read);
        Value successor =
                successorOf(Objects.requireNonNull(steps.peek(key.major(), key.minor())).message, kernel.id());
        if (successor != null) {
            Objects.requireNonNull(steps.edit(key.major(), key.minor())).message = successor;
        }
    }

    /** The new arguments only say which shard asked, in case that has been abandoned. The old steps did not record it. */
    private static @Nullable Value successorOf(Value step, int kernel) {
        return switch (Values.methodOf(step)) {
            case "buildIn" -> rewrite(step, "lookForNeighbour", NO_ARGUMENT, NO_ARGUMENT);
            case "constructed" -> rewrite(step, "constructedAs", new byte[] {CBOR_TEXT}, NO_ARGUMENT);
            case "fetched" ->
                rewrite(step, "fetchedFor", NO_ARGUMENT, new byte[] {CBOR_TWO_BYTES, (byte) (kernel >> 8), (byte) kernel
                });
            default -> null;
        };
    }

    /** A host's step is a short CBOR list of a short name and the arguments, and then a byte of flags. */
    private static Value rewrite(Value step, String method, byte[] newFirst, byte[] newLast) {
        byte[] old = step.bytes();
        byte[] name = method.getBytes(StandardCharsets.US_ASCII);
        int arguments = 2 + old[1] - CBOR_TEXT;
        Encoder out = new Encoder().tag(old[0] + Integer.signum(newFirst.length) + Integer.signum(newLast.length));
        out.tag(CBOR_TEXT + name.length).raw(name, 0, name.length);
        out.raw(newFirst, 0, newFirst.length)
                .raw(old, arguments, old.length - 1 - arguments)
                .raw(newLast, 0, newLast.length);
        return new Value(out.tag(old[old.length - 1]).finish(), step.references());
    }
}
