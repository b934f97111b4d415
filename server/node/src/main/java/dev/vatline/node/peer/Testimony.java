package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * What a node has witnessed for a cluster's only keeper.
 *
 * @param witness the id of its own register
 * @param node its number, in its own map
 * @param registers the ids of those that have said that they list it
 */
public record Testimony(long witness, int node, List<Long> registers, List<Progress> echoes) {
    /** In the place of a register's id, it says that the witness's map has removed the node that hears it. */
    private static final long DISMISSAL = 0;

    /** What the same witness says to a node that has been removed. */
    public Testimony asDismissal() {
        return new Testimony(witness, node, List.of(DISMISSAL), List.of());
    }

    public boolean isDismissal() {
        return registers.contains(DISMISSAL);
    }

    public void write(Encoder out) {
        out.number(witness).number(node).list(registers, (id, to) -> to.number(id));
        out.list(echoes, Progress::write);
    }

    public static Testimony read(Decoder in) {
        return new Testimony(in.number(), in.count(), in.list(Decoder::number), in.list(Progress::read));
    }
}
