package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Frames;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.List;

/** The rows of links and of the gate, for an operator. */
public final class LinkFacts {
    private LinkFacts() {}

    public static List<? extends Fact> read(int self, Links links, Space space, Key key, Decoder in) {
        int peer = (int) key.major();
        return switch (space) {
            case LINKS -> {
                Outbox.Marks marks = Outbox.Marks.read(in);
                yield List.of(new Fact.Outgoing(
                        peer,
                        links.framesBetween(peer, marks.acknowledged(), marks.sent()),
                        marks.backlogBytes(),
                        links.stalledMillis(peer)));
            }
            case ARRIVALS -> List.of(new Fact.Incoming(peer, links.received(peer)));
            case OUTBOXES ->
                Bundle.read(in).open(self, peer).stream()
                        .map(envelope ->
                                Frames.at(space, peer, Position.sequence(envelope.position()), envelope.frame()))
                        .toList();
            case PARKED -> {
                Gate.Parked parked = Gate.Parked.read(self, in);
                yield parked.all().stream()
                        .map(envelope ->
                                Frames.at(space, Names.NONE, envelope.position(), envelope.frame(), parked.obstacle()))
                        .toList();
            }
            default -> List.of();
        };
    }
}
