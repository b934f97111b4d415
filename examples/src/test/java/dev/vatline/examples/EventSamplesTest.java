package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Event;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A sample of docs/develop/events.md, word for word. */
class EventSamplesTest {
    @Test
    void aReaderPassesOverOtherProgramsAndUnreadableItems() {
        List<Event<String>> events =
                List.of(event("other", "forged"), event("payments", null), event("payments", "settled"));

        var wanted = events.stream()
                .filter(event -> event.program().equals(Optional.of("payments"))
                        && event.unreadable().isEmpty());

        assertThat(wanted.map(Event::item)).containsExactly("settled");
    }

    private static Event<String> event(String program, @Nullable String item) {
        Optional<String> unreadable = item == null ? Optional.of("it is a number") : Optional.empty();
        return new Event<>(
                new UUID(0, 0),
                "payments",
                "hub",
                Optional.of(program),
                1,
                Instant.EPOCH,
                Optional.empty(),
                item,
                unreadable);
    }
}
