package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.runtime.Bench;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Where reading a message or a result differs from reading saved data. */
class SentValuesTest {
    record Gates(Promise<Void> done, Promise<Optional<String>> note, Promise<Long> number) {}

    record Raw(String code) {}

    record Tidied(String code) {
        Tidied {
            code = code.toUpperCase(Locale.ROOT);
        }
    }

    record Copied(Optional<byte[]> seal, Collection<String> tags) {
        Copied {
            seal = seal.map(byte[]::clone);
            tags = Set.copyOf(tags);
        }
    }

    record Uncopied(Optional<byte[]> seal, Collection<String> tags) {}

    private final Scope scope = Bench.onClassPath().scope();

    @Test
    void nullIsASettledPromiseOnlyWhereNullIsItsValue() {
        Gates gates = send(new Gates(null, null, null), Gates.class);

        assertThat(gates.done.succeeded()).isTrue();
        assertThat(gates.note.get()).isEmpty();
        assertThat(gates.number).isNull();
    }

    @Test
    void aSavedNullPromiseStaysNull() {
        Gates none = new Gates(null, null, null);

        assertThat(Values.decode(Values.encode(none, scope), Shapes.of(Gates.class), scope, SavedComponents.EXACT))
                .isEqualTo(none);
    }

    @Test
    void aRecordIsRefusedOnlyIfItsReadersConstructorChangesIt() {
        assertThat(send(new Raw("EUR"), Tidied.class).code).isEqualTo("EUR");
        assertThatThrownBy(() -> send(new Raw("eur"), Tidied.class))
                .hasMessageContaining("would change the code that it was sent with");
    }

    @Test
    void aDeepCopyOrASetInAnotherOrderIsNoChange() {
        Set<String> tags = new LinkedHashSet<>(List.of("ann", "bob", "cy", "dee", "eve", "flo", "gus"));

        assertThat(send(new Uncopied(Optional.of(new byte[] {1}), tags), Copied.class).tags)
                .isEqualTo(tags);
    }

    private <T> T send(Object value, Class<T> type) {
        return type.cast(Values.decode(Values.encode(value, scope), type, scope));
    }
}
