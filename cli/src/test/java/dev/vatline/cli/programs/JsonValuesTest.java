package dev.vatline.cli.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JsonValuesTest {
    record Invoice(String payee, BigDecimal amount, Instant due, byte[] seal, Optional<Long> order, Office office) {}

    interface Office extends Remote {
        Promise<Invoice> echo(Invoice invoice);
    }

    static final class Clerk extends Durable<Void> implements Office {
        @Override
        public Promise<Invoice> echo(Invoice invoice) {
            return Promise.of(invoice);
        }
    }

    private final Client client =
            World.plan().nodesPerRegion(1).replicas(1).start().client("east");

    @Test
    void jsonReachesATypedMethodExactlyAndComesBack() {
        Remote office = client.await(client.create("office", Office.class, Blueprint.of(Clerk.class)));
        List<Object> arguments = JsonValues.parse(List.of("""
                {"payee": "Zoë", "amount": 12345678901234567890.10, "due": "2030-01-02T03:04:05Z", "seal": "AQI=", "office": {"$vat": "office"}}
                """), client);
        assertThat(JsonValues.show(client.await(References.call(office, "echo", arguments))))
                .startsWith("""
                        {"payee":"Zoë","amount":12345678901234567890.10,"due":"2030-01-02T03:04:05Z","seal":"AQI=","order":null,"office":{"$reference":\"""");
    }

    @Test
    void aWordThatIsNotJsonIsAStringUnlessItLooksLikeJson() {
        assertThat(JsonValues.parse(List.of("ann", "12 High St", "", "007", "\"5\"", "5", "null"), client))
                .containsExactly("ann", "12 High St", "", "007", "5", 5, null);
        assertThatThrownBy(() -> JsonValues.parse(List.of("{payee: 1}"), client))
                .hasMessageContaining("is not valid JSON");
    }
}
