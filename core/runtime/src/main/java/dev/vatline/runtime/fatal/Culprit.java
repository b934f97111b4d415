package dev.vatline.runtime.fatal;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * One accusation of a turn. The turn is known by its object and its message's bytes, since a new leader can give the
 * message's references other names.
 *
 * @param id tells a new accusation of the same turn from a repeat of this one
 * @param timeMillis the turn's own time, or zero if an earlier build did not note that
 */
public record Culprit(long id, long object, int messageHash, Charge charge, long timeMillis) {
    public void write(Encoder out) {
        out.number(id)
                .name(object)
                .number(Integer.toUnsignedLong(messageHash))
                .choice(charge)
                .number(timeMillis);
    }

    public static Culprit read(Decoder in) {
        return new Culprit(in.number(), in.name(), (int) in.number(), in.choice(Charge.values()), in.number());
    }
}
