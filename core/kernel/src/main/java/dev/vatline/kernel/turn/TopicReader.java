package dev.vatline.kernel.turn;

import dev.vatline.wire.TopicEntry;
import java.util.List;

/** What a host can read of its own kernel's topics. */
public interface TopicReader {
    /** One step reads or deletes no more. */
    int MOST_ENTRIES = 2000;

    /**
     * The entries from one position to just before {@code next}. It has none if their vats have left.
     *
     * @param programs those that each entry's vat was made with
     */
    record Page(List<TopicEntry> entries, List<String> programs, long next) {}

    TopicLog log(String topic);

    /** Up to {@code most} entries, or fewer if they are large. */
    Page read(String topic, long from, int most);
}
