package dev.vatline.runtime.host;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.values.directory.Order;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a copy of each order that this kernel has given back to {@link HeldOrders}, for the heir of the name's shard. The copy is in a
 * step, since only that keeps the creator's caller.
 */
record OrderCopies(Table<String, Copy> copies, Table<String, Boolean> services, Shard shard, Hosts hosts)
        implements Calls.OfOrderCopies, Steps.OfOrderCopies {
    /**
     * @param heir wakes the step, with the kernel that is to have the order
     * @param passed the step's result
     */
    record Copy(Resolver<Integer> heir, Promise<List<String>> passed) {}

    private static final int NO_HEIR = -1;
    private static final int STEP_ROWS = 100;

    void keep(Order order) {
        var _ = dropOrderCopy(order.name());
        Deferred<Integer> heir = CurrentTurn.get().newPromise();
        copies.put(
                order.name(),
                new Copy(heir.resolver(), hosts.after(heir.promise()).passOrderOn(order, heir.promise())));
    }

    @Override
    public Promise<Void> dropOrderCopy(String name) {
        Copy copy = copies.get(name);
        if (copy != null) {
            copy.heir.resolve(NO_HEIR);
            copies.remove(name);
        }
        return Promise.done();
    }

    /** See {@link Relisting}. */
    @Override
    public Promise<List<String>> relistOrders(List<Integer> heirs, String from) {
        Table.Page<String, Copy> page = copies.read(copies.range(from, null), STEP_ROWS);
        List<Promise<List<String>>> parts = new ArrayList<>();
        for (Table.Row<String, Copy> row : page.rows()) {
            int heir = heirs.get(hosts.shardNumber(row.key()));
            if (heir >= 0) {
                row.value().heir.resolve(heir);
                parts.add(row.value().passed);
            }
        }
        if (page.hasMore()) {
            parts.add(hosts.at(hosts.ownKernel())
                    .relistOrders(heirs, page.rows().getLast().key()));
        }
        return parts.isEmpty() ? Promise.of(List.of()) : hosts.after(parts).joinNotes(parts);
    }

    /** The heir may be lost in its turn, so the copy stays. */
    @Override
    public Promise<List<String>> passOrderOn(Order order, Promise<Integer> heir) {
        if (heir.get() == NO_HEIR || !copies.containsKey(order.name())) {
            return Promise.of(List.of());
        }
        keep(order);
        return hosts.at(heir.get()).inheritOrder(order, hosts.ownKernel());
    }

    @Override
    public Promise<List<String>> inheritOrder(Order order, int keeper) {
        if (!shard.vats().containsKey(order.name())) {
            shard.held().inherit(order, keeper);
            if (ServiceProgram.isNamed(order.program())) {
                services.put(order.name(), true);
            }
        }
        return Promise.of(List.of());
    }
}
