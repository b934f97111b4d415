package dev.vatline.examples.netting;

import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Nets any number of rows a page at a time, so that no turn is long and payments get theirs in between. */
public final class ClearingHouse extends Durable<ClearingSteps> implements Clearing, ClearingSteps {
    private static final int ROWS_PER_TURN = 500;

    /** Payments by their number. A cycle is a range of numbers. */
    private final Table<Long, Payment> payments = table();

    private long submitted;
    private long netted;
    private long cycleStart;

    @Override
    public Promise<Void> submit(List<Payment> batch) {
        for (Payment payment : batch) {
            if (payment.cents() <= 0) {
                throw new Refusal("a payment must be positive: " + payment);
            }
            payments.put(submitted++, payment);
        }
        return Promise.done();
    }

    @Override
    public Promise<Netting> net() {
        long start = cycleStart;
        cycleStart = submitted;
        return netSome(payments.range(start, submitted), start, submitted, Map.of());
    }

    @Override
    public Promise<Netting> netSome(Cursor rest, long start, long end, Map<String, Long> soFar) {
        Map<String, Long> positions = new TreeMap<>(soFar);
        Table.Page<Long, Payment> page = payments.read(rest, ROWS_PER_TURN);
        for (Table.Row<Long, Payment> row : page.rows()) {
            Payment payment = row.value();
            positions.merge(payment.payer(), -payment.cents(), Math::addExact);
            positions.merge(payment.payee(), payment.cents(), Math::addExact);
            payments.remove(row.key());
            netted++;
        }
        // The removals, the sums and the cursor are saved together, so no crash can count a row twice.
        return page.hasMore()
                ? later().netSome(page.rest(), start, end, positions)
                : Promise.of(new Netting(end - start, positions, submitted - end));
    }

    @Override
    public Promise<Long> backlog() {
        return Promise.of(submitted - netted);
    }
}
