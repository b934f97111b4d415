package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Feed;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a feed accepts, its consumer gets whole. */
class FeedsTest {
    private static final String HUB = """
            record Item(%s) {}
            interface I extends Remote { Promise<String> run(String what); Promise<List<Feed.Entry<Item>>> read(Feed.Position after);
              Promise<String> summarize(Feed.Position after); }
            class A extends Durable<Void> implements I { Table<Long, Feed.Slot<Item>> t = table();
              public Promise<String> run(String what) { Feed.append(t, new Item(%s)); return Promise.of("appended"); }
              public Promise<List<Feed.Entry<Item>>> read(Feed.Position after) { return Feed.read(t, after); }
              public Promise<String> summarize(Feed.Position after) { return Promise.of("" + Feed.read(t, after).get()); } }""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<LocalDate> days | Collections.nCopies(200, LocalDate.EPOCH)
            List<Long> numbers   | Collections.nCopies(2100, 1L)
            """)
    void aBacklogOfLargeEntriesCanBeRead(String components, String values) {
        Versions app = new Versions(HUB.formatted(components, values));
        for (int i = 0; i < 500; i++) {
            assertThat(app.run("")).isEqualTo("appended");
        }
        for (Feed.Position position = Feed.Position.START; position.number() < 500; ) {
            List<?> entries = (List<?>) app.ask("read", position);
            assertThat(positionOf(entries.getFirst()).number()).isEqualTo(position.number() + 1);
            position = positionOf(entries.getLast());
        }
    }

    @Test
    void afterARollbackAnEntryWithANewComponentWaitsForTheVersionThatKnowsIt() {
        Versions app = new Versions(HUB.formatted("long cents", "500"));
        assertThat(app.upgrade(HUB.formatted("long cents, long fee", "500, 25")))
                .isEmpty();
        app.run("");
        app.switchTo(1);
        app.run("");

        assertThat(app.call("summarize", Feed.Position.START)).startsWith("parked: WouldLoseData");
        assertThat(app.call("read", Feed.Position.START)).startsWith("parked: WouldLoseData");
        app.switchTo(2);
        List<?> entries = (List<?>) app.ask("read", Feed.Position.START);
        assertThat(entries.toString()).contains("item={cents=500, fee=25}", "item={cents=500, fee=0}");
        app.ask("read", positionOf(entries.getFirst()));
        app.switchTo(1);
        assertThat(app.call("read", positionOf(entries.getFirst())))
                .contains("number=2")
                .doesNotContain("fee");
    }

    private static Feed.Position positionOf(Object entry) {
        Map<?, ?> position = (Map<?, ?>) ((Map<?, ?>) entry).get("position");
        return new Feed.Position((Long) position.get("number"), (Long) position.get("id"));
    }
}
