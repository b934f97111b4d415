package dev.vatline.runtime.host;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which jars, by digest, run a program's vats in one kernel.
 *
 * @param staged the next version, which some other kernels may already run
 * @param earlier versions that ran here before, the most recent first
 * @param reach see {@link Reach}
 */
public record Installation(String current, Optional<String> staged, List<String> earlier, List<String> reach) {
    private static final int EARLIER_VERSIONS = 16;

    Installation next(String nextCurrent, Optional<String> nextStaged, List<String> nextReach) {
        List<String> ran = Stream.concat(Stream.of(current), earlier.stream())
                .filter(digest -> !digest.equals(nextCurrent))
                .limit(EARLIER_VERSIONS)
                .toList();
        return new Installation(nextCurrent, nextStaged, ran, nextReach);
    }
}
