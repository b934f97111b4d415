package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Returns what it is sent. */
interface Mirror extends Remote {
    Promise<byte[]> bytes(byte[] value);

    Promise<List<Line>> lines(List<Line> value);

    /** One item of a large list. */
    record Line(long account, long cents, String note) {}

    /** A mirror in a vat. */
    final class Saved extends Durable<Void> implements Mirror {
        @Override
        public Promise<byte[]> bytes(byte[] value) {
            return Promise.of(value);
        }

        @Override
        public Promise<List<Line>> lines(List<Line> value) {
            return Promise.of(value);
        }
    }
}
