package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Value;
import java.util.List;

/** A message on its way, with a copy of each reference that it mentions, directly or through a settled promise. */
public record Parcel(Value value, List<Copy> copies) {
    public Parcel {
        // With a third class of list, each look at one would be a search among its interfaces.
        copies = List.copyOf(copies);
    }

    public long sizeBytes() {
        return Long.BYTES + value.sizeBytes() + Copy.sizeBytes(copies);
    }

    void write(Encoder out) {
        value.write(out);
        out.list(copies, Copy::write);
    }

    static Parcel read(Decoder in) {
        Value value = Value.read(in);
        return new Parcel(value, Copy.readCovering(value.references(), in));
    }
}
