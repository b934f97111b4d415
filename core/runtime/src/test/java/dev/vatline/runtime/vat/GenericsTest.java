package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.values.Shape;
import dev.vatline.wire.Act;
import java.lang.reflect.Method;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Generic base classes, remote interfaces and steps, in a deployed program. */
class GenericsTest {
    private static final String SOURCE = """
            record Item(String name, Currency currency) {}
            interface Repository<T> extends Remote { Promise<T> put(T item); Promise<String> show(); }
            interface Steps<T> { void keep(T item); }
            abstract class Base<K, T> extends Durable<Steps<T>> implements Repository<T>, Steps<T> {
              final Table<K, T> rows = table(); List<T>[] recent; T last;
              abstract K keyOf(T item);
              public Promise<T> put(T item) { rows.put(keyOf(item), item); later().keep(item); return Promise.of(item); }
              public void keep(T item) { last = item; }
            }
            class Items extends Base<String, Item> {
              String keyOf(Item item) { return item.name(); }
              public Promise<String> show() { return Promise.of(last.currency() + " " + rows.get("pen").name()); }
            }
            interface Asking extends Remote { Promise<String> read(Repository<Item> from, Promise<Item> answer); }
            class Shop extends Durable<Void> implements Asking {
              Repository<Item> items;
              public Promise<String> read(Repository<Item> from, Promise<Item> answer) {
                items = from; items.put(answer.get()); return Promise.of(answer.get().name());
              }
            }
            """;

    private static final Map<String, String> PEN = Map.of("name", "pen", "currency", "EUR");

    private final LoadedProgram program = LoadedProgram.load(Jars.compile(SOURCE));
    private final Bench bench = Jars.bench(program);

    @Test
    void typeVariablesAreWhatTheSubclassOrTheReferenceSays() {
        long items = bench.create("app.Items");
        bench.resume(Bench.acts(bench.call(items, "put", PEN), Act.Await.class).getFirst());
        assertThat(bench.ask(items, "show")).isEqualTo("EUR pen");
        assertThatThrownBy(() -> bench.ask(items, "put", Map.of("name", "pen"))).hasMessageContaining("Item lacks");

        assertThat(bench.ask(bench.create("app.Shop"), "read", bench.reference(items), PEN))
                .isEqualTo("pen");
    }

    @Test
    void aCallOnAGenericReferenceGivesTheTypeThatItWasDeclaredWith() throws ReflectiveOperationException {
        Shape shape = ObjectType.of(program.durableClass("app.Shop"))
                .slots()
                .get("items")
                .shape();
        Object items = ((Shape.RemoteOf) shape).proxy(bench.scope().handle(bench.fresh(Names.Kind.OBJECT)));
        Method put = ((Shape.RemoteOf) shape).type().getMethod("put", Object.class);
        put.setAccessible(true);
        Promise<?> result = (Promise<?>) put.invoke(items, PEN);
        bench.settle(References.handleOf(result).name(), Outcomes.of(PEN, bench.scope()));

        assertThat(result.get().getClass().getName()).isEqualTo("app.Item");
    }
}
