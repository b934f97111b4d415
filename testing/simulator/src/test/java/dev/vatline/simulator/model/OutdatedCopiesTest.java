package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A turn gets one row twice, and puts back only one of the copies. */
class OutdatedCopiesTest {
    enum Use {
        READ,
        CHANGE,
        EMPTY,
        EMPTY_AFTER_REPLACING,
        CHANGE_AND_PUT_ELSEWHERE,
        CHANGE_AND_REMOVE
    }

    interface Book extends Remote {
        Promise<String> credit(Use use);
    }

    static final class SavedBook extends Durable<Void> implements Book {
        private final Table<String, List<String>> lines = table();

        SavedBook() {
            lines.put("ann", new ArrayList<>(List.of("opened")));
        }

        @Override
        public Promise<String> credit(Use use) {
            List<String> other = Objects.requireNonNull(lines.get("ann"));
            lines.update("ann", List.of(), list -> {
                list.add("credit");
                return list;
            });
            switch (use) {
                case READ -> {}
                case CHANGE -> other.add("fee");
                case EMPTY -> other.clear();
                case EMPTY_AFTER_REPLACING -> {
                    lines.update("ann", _ -> new ArrayList<>(List.of("carried over")));
                    other.clear();
                }
                case CHANGE_AND_PUT_ELSEWHERE -> {
                    other.add("fee");
                    lines.put("bob", other);
                }
                case CHANGE_AND_REMOVE -> {
                    other.add("fee");
                    lines.remove("ann");
                }
            }
            return Promise.of(lines.get("ann") + " " + lines.get("bob"));
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Book book = client.await(client.create("book", Book.class, Blueprint.of(SavedBook.class)));

    @Test
    void aChangeToTheOtherFailsTheTurn() {
        assertThatThrownBy(() -> client.await(book.credit(Use.CHANGE))).hasMessageContaining("UnsavedChange");
        assertThatThrownBy(() -> client.await(book.credit(Use.EMPTY))).hasMessageContaining("UnsavedChange");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ                     | [opened, credit] null
            CHANGE_AND_PUT_ELSEWHERE | [opened, credit] [opened, fee]
            EMPTY_AFTER_REPLACING    | [carried over] null
            CHANGE_AND_REMOVE        | null null
            """)
    void aUseThatLosesNothingDoesNotFailTheTurn(Use use, String rows) {
        assertThat(client.await(book.credit(use))).isEqualTo(rows);
    }
}
