package dev.vatline.kernel.order;

import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedNumbers;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.store.Key;
import java.util.Comparator;
import java.util.stream.LongStream;

/** The part of a {@link Survey} that has, for each name, the frames under way that add to its count or need it alive. */
final class AwaitedFrames {
    private static final long NONE = -1;

    /** Each frame's position, and then the index of the frame before it for the same name. */
    private final Longs frames;

    private final PagedNumbers latest;

    /** By name: the positions that its frames follow. */
    private final PagedKeys followed;

    AwaitedFrames(Longs.Pages pages) {
        frames = new Longs(pages);
        latest = new PagedNumbers(pages);
        followed = new PagedKeys(pages);
    }

    void add(long name, Envelope frame) {
        long index = frames.size();
        frames.push(frame.position());
        frames.push(latest.getOrDefault(name, NONE));
        latest.put(name, index);
        for (long position : frame.after()) {
            followed.add(new Key(name, position));
        }
    }

    /** The positions of a name's frames that no other follows, latest first, so that a long backlog makes a short fence. */
    long[] lastOf(long name) {
        return LongStream.iterate(
                        latest.getOrDefault(name, NONE), index -> index != NONE, index -> frames.get(index + 1))
                .mapToObj(frames::get)
                .filter(position -> !followed.contains(new Key(name, position)))
                .sorted(Comparator.reverseOrder())
                .mapToLong(Long::longValue)
                .toArray();
    }
}
