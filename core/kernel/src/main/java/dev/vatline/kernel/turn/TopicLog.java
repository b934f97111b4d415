package dev.vatline.kernel.turn;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.ReadPosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * One kernel's log of a topic, which has pointers at the positions from {@code start} to just before {@code end}.
 *
 * @param positions by subscriber
 * @param edition of the newest list of subscribers by which any entry of a vat here may have been deleted, here or elsewhere
 * @param wakesHost whether the host is to be told of the next entry
 */
public record TopicLog(long start, long end, Map<String, ReadPosition> positions, long edition, boolean wakesHost) {
    public static final TopicLog NEW = new TopicLog(0, 0, Map.of(), 0, true);

    /** A new subscriber begins at the oldest entry that is kept. */
    public ReadPosition positionOf(String subscriber) {
        return positions.getOrDefault(subscriber, new ReadPosition(start, ""));
    }

    /** Whether it has an entry or a subscriber. */
    public boolean isInUse() {
        return start < end || !positions.isEmpty();
    }

    public TopicLog withEditionAtLeast(long least) {
        return new TopicLog(start, end, positions, Math.max(edition, least), wakesHost);
    }

    public void write(Encoder out) {
        out.number(start).number(end).number(edition).flag(wakesHost);
        out.list(
                new TreeMap<>(positions).entrySet(),
                (each, to) -> to.text(each.getKey())
                        .number(each.getValue().next())
                        .text(each.getValue().trouble()));
    }

    public static TopicLog read(Decoder in) {
        long start = in.number();
        long end = in.number();
        long edition = in.number();
        boolean wakesHost = in.flag();
        Map<String, ReadPosition> positions = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            positions.put(in.text(), new ReadPosition(in.number(), in.text()));
        }
        return new TopicLog(start, end, positions, edition, wakesHost);
    }
}
