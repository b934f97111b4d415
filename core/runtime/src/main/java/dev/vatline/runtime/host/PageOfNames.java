package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the directory. Names are spread by hash, so each shard is asked for little more than its
 * share. If each gave a whole page, listing a cluster would read every name once for each shard.
 *
 * @param share how many names to ask of each shard
 * @param changesSent how many creations and endings the caller's host had passed on at the start. A second round fails if that has grown.
 */
record PageOfNames(String prefix, String after, int limit, Reach reach, int share, long changesSent) {
    /** The order of the shards' keys, which differs from String's for characters past U+FFFF. */
    static final Comparator<String> NAME_ORDER =
            Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private static final Comparator<Directory.Entry> BY_NAME = Comparator.comparing(Directory.Entry::name, NAME_ORDER);

    /** With this share, the chance that a shard has more names on the page is below 10^-15, unless they collide. */
    static PageOfNames of(String prefix, String after, int limit, Reach reach, double fraction, long changesSent) {
        double mean = limit * fraction;
        return new PageOfNames(
                prefix, after, limit, reach, Math.min(limit, (int) (mean + 8 * Math.sqrt(mean)) + 14), changesSent);
    }

    PageOfNames wider() {
        return new PageOfNames(prefix, after, limit, reach, Math.min(limit, 4 * share), changesSent);
    }

    /** The page, or null if a shard may have more names that belong on it. */
    @Nullable
    List<Directory.Entry> merge(List<List<Directory.Entry>> parts) {
        List<Directory.Entry> page = parts.stream()
                .flatMap(List::stream)
                .sorted(BY_NAME)
                .limit(limit)
                .toList();
        boolean isWhole = parts.stream()
                .filter(part -> part.size() == share)
                .allMatch(part -> page.size() == limit && BY_NAME.compare(part.getLast(), page.getLast()) >= 0);
        return isWhole ? page : null;
    }
}
