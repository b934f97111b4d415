package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Event;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A sample of docs/develop/events.md, word for word. */
class EventSamplesTest {
    @Test
    void aReaderPassesOverOtherProgramsAndUnreadableItems() {
        List<Event<String>> events =
                List.of(event("other", "forged"), event("payments", null), event("payments", "settled"));

        assertThat(wanted(events).map(Event::item)).containsExactly("settled");
    }

    @Test
    void aReaderKeepsAnEventThatNamesNoProgram() {
        assertThat(wanted(List.of(event(null, "settled"))).map(Event::item)).containsExactly("settled");
    }

    private static Stream<Event<String>> wanted(List<Event<String>> events) {
        return events.stream()
                .filter(event -> event.program().orElse("payments").equals("payments")
                        && event.unreadable().isEmpty());
    }

    private static Event<String> event(@Nullable String program, @Nullable String item) {
        Optional<String> unreadable = item == null ? Optional.of("it is a number") : Optional.empty();
        return new Event<>(
                new UUID(0, 0),
                "payments",
                "hub",
                Optional.ofNullable(program),
                1,
                Instant.EPOCH,
                Optional.empty(),
                item,
                unreadable);
    }
}
