package dev.vatline.node.migration;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.store.Key;

/** A call to a client stored its id only if it was a retry, since any other was known by its number. Now each stores one. */
final class ExplicitCallIds {
    private static final byte DELIVER = 3;
    private static final byte DELIVER_RETRY = 6;

    private ExplicitCallIds() {}

    /** The calls that clients have not answered. Each also gets a time, which is not known. */
    static void addToCall(StoredGroup kernel, Rows.Row row) {
        Decoder in = kernel.open(row);
        var _ = Call.readFields(in);
        Encoder out = new Encoder().raw(row.value(), 0, row.value().length);
        if (in.remaining() == 0) {
            out.id(new CallId(0, Key.of(row.key()).minor()));
        }
        kernel.rows().put(row.key(), out.number(0).finish());
    }

    /** The events that deliver them. */
    static void addToEvent(StoredGroup kernel, Rows.Row row) {
        Decoder in = new Decoder(row.value());
        int tag = in.tag();
        if (tag == DELIVER) {
            appendId(kernel, row, in.name());
        } else if (tag == DELIVER_RETRY) {
            byte[] event = row.value().clone();
            event[0] = DELIVER;
            kernel.rows().put(row.key(), event);
        }
    }

    private static void appendId(StoredGroup kernel, Rows.Row row, long call) {
        Encoder out = new Encoder().raw(row.value(), 0, row.value().length);
        kernel.rows().put(row.key(), out.id(new CallId(0, call)).finish());
    }
}
