package dev.vatline.kernel.turn;

import dev.vatline.wire.TopicEntry;
import java.util.List;

/** What a host can read of its own kernel's topics. */
public interface TopicReader {
    /** The entries from one position to just before {@code next}. It has none if their vats have left. */
    record Page(List<TopicEntry> entries, long next) {}

    TopicLog log(String topic);

    /** As many as one batch has. */
    Page read(String topic, long from);
}
