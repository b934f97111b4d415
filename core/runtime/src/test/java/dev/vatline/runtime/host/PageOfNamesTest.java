package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PageOfNamesTest {
    private int rowsAsked;

    @Test
    void aPageIsRightHoweverUnevenTheShardsAre() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 500; run++) {
            int shards = 1 + random.nextInt(12);
            List<Directory.Entry> all = IntStream.range(0, random.nextInt(300))
                    .mapToObj(number -> entry(number, random.nextInt(1 + random.nextInt(shards)) / 2))
                    .toList();
            int limit = 1 + random.nextInt(200);

            assertThat(page(all, shards, limit)).isEqualTo(all.subList(0, Math.min(limit, all.size())));
        }
    }

    @Test
    void manyEvenShardsAreAskedForFewNames() {
        SplittableRandom random = new SplittableRandom(1);
        List<Directory.Entry> all = IntStream.range(0, 30_000)
                .mapToObj(number -> entry(number, random.nextInt(600)))
                .toList();

        assertThat(page(all, 600, 1000)).isEqualTo(all.subList(0, 1000));
        assertThat(rowsAsked).isLessThanOrEqualTo(600 * 25);
    }

    /** An entry's kernel stands for its shard here. */
    private List<Directory.Entry> page(List<Directory.Entry> all, int shards, int limit) {
        List<List<Directory.Entry>> held = Stream.<List<Directory.Entry>>generate(ArrayList::new)
                .limit(shards)
                .toList();
        all.forEach(entry -> held.get(entry.kernel()).add(entry));
        for (var page = PageOfNames.of("", "", limit, Reach.UNLIMITED, 1.0 / shards, 0); ; page = page.wider()) {
            int share = page.share();
            rowsAsked += shards * share;
            List<Directory.Entry> entries = page.merge(held.stream()
                    .map(names -> names.subList(0, Math.min(share, names.size())))
                    .toList());
            if (entries != null) {
                return entries;
            }
        }
    }

    private static Directory.Entry entry(int number, int shard) {
        return new Directory.Entry("%06d".formatted(number), "", "", shard, "");
    }
}
