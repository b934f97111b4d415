package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.node.diagnosis.RowWaits;
import dev.vatline.node.diagnosis.VatContents;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WhyFromRowTest {
    record Slot(LocalDate day, UUID id, long number) {}

    interface Orders extends Remote {
        void pay(String id, Desk payee);

        void book(Slot slot, Desk payee);

        /** The last of many new objects. */
        Orders branch(int count);
    }

    interface OrderSteps {
        void paid(String id, Promise<Long> result);
    }

    static final class OrderBook extends Durable<OrderSteps> implements Orders, OrderSteps {
        private final Table<String, String> payments = table();
        private final Table<Slot, Promise<Long>> slots = table();
        private final List<Orders> branches = new ArrayList<>();

        @Override
        public void pay(String id, Desk payee) {
            payments.put(id, "PENDING");
            Promise<Long> result = payee.stuck();
            after(result).paid(id, result);
        }

        @Override
        public void paid(String id, Promise<Long> result) {
            payments.put(id, "PAID " + 100 / result.get());
        }

        @Override
        public void book(Slot slot, Desk payee) {
            slots.put(slot, payee.stuck());
        }

        @Override
        public Orders branch(int count) {
            while (branches.size() < count) {
                branches.add(new OrderBook());
            }
            return branches.getLast();
        }
    }

    private final Office office = new Office();
    private final Orders orders = office.client.create("orders", Orders.class, Blueprint.of(OrderBook.class));

    @Test
    void aRowLeadsToTheStepThatNamesItsKeyAndToNoOther() {
        orders.pay("17", office.bob);
        orders.pay("170", office.carol);

        RowWaits.Row waiting = why("payments", "17");
        assertThat(waiting.row().value()).isEqualTo("PENDING");
        assertThat(waiting.steps()).extracting(VatContents.Continuation::step).containsExactly("paid");
        assertThat(Office.text(waiting.promises().getFirst())).contains("vat \"bob\" must decide");

        office.bob.answer(4);
        RowWaits.Row done = why("payments", "17");
        assertThat(done.row().value()).isEqualTo("PAID 25");
        assertThat(done.steps()).isEmpty();

        office.carol.answer(0);
        assertThat(why("payments", "170").parked()).isNotNull();
        assertThatThrownBy(() -> why("payments", "1")).isInstanceOf(NoSuchElementException.class);
    }

    @Test
    void aKeyOfSeveralPartsLeadsToThePromiseInItsRowAmongManyObjects() {
        UUID id = new UUID(-5, 7);
        orders.branch(600).book(new Slot(LocalDate.of(2027, 1, 31), id, -3), office.carol);

        RowWaits.Row row = why("slots", "2027-01-31", id.toString(), "-3");

        assertThat(Office.text(row.promises().getFirst())).contains("vat \"carol\" must decide");
    }

    @Test
    void theTestKitShowsAParkedTurnsStack() {
        orders.pay("17", office.bob);
        office.pause();
        office.bob.answer(0);

        assertThatThrownBy(office.world::assertTablesEmpty)
                .hasMessageContaining("at " + OrderBook.class.getName() + ".paid(WhyFromRowTest.java:");
    }

    private RowWaits.Row why(String table, String... key) {
        office.pause();
        List<RowWaits.Row> rows =
                RowWaits.explain(office.probe(), "orders", table, List.of(key)).rows();
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }
}
