package dev.vatline.cli.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.cli.web.Sample;
import dev.vatline.client.Client;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class JsonValuesTest {
    record Invoice(String payee, BigDecimal amount, Instant due, byte[] seal, Optional<Long> order, Office office) {}

    interface Office extends Remote {
        Promise<Invoice> echo(Invoice invoice);

        Office colleague();

        Promise<Boolean> ask(Office other);

        Promise<Sample> sample(long seed);

        Promise<Boolean> isSample(long seed, Sample sample);
    }

    static final class Clerk extends Durable<Void> implements Office {
        @Override
        public Promise<Invoice> echo(Invoice invoice) {
            return Promise.of(invoice);
        }

        @Override
        public Office colleague() {
            return new Clerk();
        }

        @Override
        public Promise<Boolean> ask(Office other) {
            return other.isSample(1, Sample.of(1));
        }

        @Override
        public Promise<Sample> sample(long seed) {
            return Promise.of(Sample.of(seed));
        }

        @Override
        public Promise<Boolean> isSample(long seed, Sample sample) {
            return Promise.of(sample.equals(Sample.of(seed)));
        }
    }

    private final World world = World.plan().nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");

    @Test
    void jsonReachesATypedMethodExactlyAndComesBack() {
        Remote office = client.await(client.create("office", Office.class, Blueprint.of(Clerk.class)));
        List<Object> arguments = JsonValues.parse(List.of("""
                {"payee": "Zoë", "amount": 12345678901234567890.10, "due": "2030-01-02T03:04:05Z", "seal": "AQI=", "office": {"$vat": "office"}}
                """), client.frontDesk());
        assertThat(JsonValues.show(client.await(References.call(office, "echo", arguments)), Map.of()))
                .startsWith("""
                        {"payee":"Zoë","amount":12345678901234567890.10,"due":"2030-01-02T03:04:05Z","seal":"AQI=","order":null,"office":{"$reference":\"""");
    }

    @Test
    void aReferenceThatWasShownCanBeSentBackForAsLongAsAKeyLasts() {
        Remote office = client.await(client.create("office", Office.class, Blueprint.of(Clerk.class)));
        Object result = client.await(References.call(office, "colleague", List.of()));
        Function<Map<?, ?>, Object> sendWith = marks -> client.await(References.call(
                office, "ask", JsonValues.parse(List.of(JsonValues.show(result, marks)), client.frontDesk())));
        assertThatThrownBy(() -> sendWith.apply(Map.of())).hasMessageContaining("no recent result");

        Map<String, Long> marks = client.await(JsonValues.keepReferences(result, client.frontDesk()));
        List<String> shown = List.of(JsonValues.show(result, marks));
        Supplier<Object> sendBack =
                () -> client.await(References.call(office, "ask", JsonValues.parse(shown, client.frontDesk())));
        // Another restore of a backup could have shown either for an object of its own.
        assertThatThrownBy(() -> sendWith.apply(Map.of())).hasMessageContaining("no recent result");
        assertThatThrownBy(
                        () -> sendWith.apply(Map.of(References.handleOf(result).show(), 1L)))
                .hasMessageContaining("no recent result");
        world.nodes().forEach(SimulatedNode::restart);
        assertThat(client.await(JsonValues.keepReferences(result, client.frontDesk())))
                .isEqualTo(marks);
        client.release(result);
        world.skip(Duration.ofHours(23));
        assertThat(sendBack.get()).isEqualTo(true);
        world.skip(Duration.ofHours(2));
        assertThatThrownBy(sendBack::get).hasMessageContaining("no recent result");
    }

    @Test
    void aWordThatIsNotJsonIsAStringUnlessItLooksLikeJson() {
        assertThat(JsonValues.parse(List.of("ann", "12 High St", "", "007", "\"5\"", "5", "null"), client.frontDesk()))
                .containsExactly("ann", "12 High St", "", "007", "5", 5, null);
        assertThatThrownBy(() -> JsonValues.parse(List.of("{payee: 1}"), client.frontDesk()))
                .hasMessageContaining("is not valid JSON");
    }

    @Test
    void whateverIsShownCanBeSentBackWithItsKeysInAnyOrder() {
        Remote office = client.create("office", Office.class, Blueprint.of(Clerk.class));
        for (long seed = 0; seed < 300; seed++) {
            String shown = JsonValues.show(client.await(References.call(office, "sample", List.of(seed))), Map.of());
            List<?> arguments = JsonValues.parse(List.of(String.valueOf(seed), shown), client.frontDesk());
            Object reordered = shuffled(arguments, new Random(seed));
            assertThat(client.await(References.call(office, "isSample", (List<?>) reordered)))
                    .as(shown)
                    .isEqualTo(true);
        }
    }

    @Test
    void whatWouldBeChangedIsRefusedByName() {
        Remote office = client.create("office", Office.class, Blueprint.of(Clerk.class));
        String rest = "'due': '2030-01-02T03:04:05Z', 'seal': '', 'office': null";
        Map<String, String> mistakes = Map.of(
                "{'payee': 'a', 'amount': 1, 'oder': 5, %s}", "oder",
                "{'payee': 'a', %s}", "amount",
                "{'payee': 'a', 'amount': 1, 'amount': 5000, %s}", "amount",
                "{'payee': 'a', 'amount': 1, 'order': 9223372036854775808, %s}", "order",
                "{'payee': 'a', 'amount': 1, 'order': 1.5, %s}", "order",
                "{'payee': '\\ud800', 'amount': 1, %s}", "surrogate",
                "{'$reference': 1}", "$reference",
                "1e99999999999", "1e99999999999");
        new TreeMap<>(mistakes)
                .forEach((json, named) -> assertThatThrownBy(() -> client.await(References.call(
                                office,
                                "echo",
                                JsonValues.parse(
                                        List.of(json.replace("%s", rest).replace('\'', '"')), client.frontDesk()))))
                        .hasMessageContaining(named));
        assertThatThrownBy(() -> JsonValues.read("\"café\"".getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageContaining("UTF-8");
    }

    private static Object shuffled(Object json, Random random) {
        if (json instanceof List<?> items) {
            return items.stream().map(item -> shuffled(item, random)).toList();
        } else if (json instanceof Map<?, ?> fields) {
            List<?> names = new ArrayList<>(fields.keySet());
            Collections.shuffle(names, random);
            Map<Object, Object> copy = new LinkedHashMap<>();
            names.forEach(name -> copy.put(name, shuffled(fields.get(name), random)));
            return copy;
        }
        return json;
    }
}
