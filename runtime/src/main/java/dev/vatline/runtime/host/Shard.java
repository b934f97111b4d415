package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One host's part of the directory: the names that hash to it. */
record Shard(Table<String, Listing> vats, Hosts hosts, Waits waits) {
    /**
     * One name.
     *
     * @param root the vat's first object, or a promise for it while the vat is being built
     */
    record Listing(Remote root, String program, String className) {}

    /** Two vats that are each placed beside the other would otherwise wait for ever. */
    private static final Duration NEIGHBOUR_TIMEOUT = Duration.ofMinutes(1);

    private static final int ROWS_READ_AT_ONCE = 1000;

    Remote find(String name, Reach reach) {
        return listing(name, reach).root();
    }

    Remote register(Order order, boolean mayExist, Reach reach) {
        if (vats.containsKey(order.name())) {
            if (mayExist) {
                return find(order.name(), reach);
            }
            throw new Refusals.VatExists(order.name());
        }
        reach.check(order.name(), order.program());
        if (order.beside().equals(Optional.of(order.name()))) {
            throw new Refusals.NoSuchVat(order.name());
        }
        Remote built = order.beside().isPresent()
                ? hosts.shardOf(order.beside().get()).buildBeside(order.beside().get(), order)
                : hosts.chosenFor(order).build(order);
        // The creator hears through this step, so that after a failure it finds the name free.
        Remote root = waits.after(built).registered(order.name(), Promise.of(built));
        vats.put(order.name(), new Listing(root, order.program(), order.className()));
        return root;
    }

    Remote registered(String name, Promise<Remote> built) {
        if (!built.succeeded()) {
            vats.remove(name);
            return built;
        }
        Listing listing = listing(name, Reach.UNLIMITED);
        vats.put(name, new Listing(built.get(), listing.program(), listing.className()));
        return built.get();
    }

    Promise<Void> unregister(String name, Reach reach) {
        Remote root = find(name, reach);
        if (!isBuilt(root)) {
            return waits.after(root).unregisterBuilt(name, reach);
        }
        vats.remove(name);
        return hosts.at(kernelOf(root)).demolish(root);
    }

    Remote buildBeside(String neighbour, Order order) {
        Promise<Remote> root = Promise.of(find(neighbour, Reach.UNLIMITED));
        return root.isSettled()
                ? neighbourBuilt(neighbour, root, order)
                : waits.after(List.of(root), NEIGHBOUR_TIMEOUT).neighbourBuilt(neighbour, root, order);
    }

    Remote neighbourBuilt(String neighbour, Promise<Remote> root, Order order) {
        if (!root.succeeded()) {
            throw new Refusals.NoSuchVat(neighbour);
        }
        return hosts.at(kernelOf(root.get())).build(order);
    }

    List<Directory.Entry> list(String prefix, String after, int limit, Reach reach) {
        Cursor range = vats.startingWith(prefix);
        byte[] pastAfter = vats.range(after + '\0', null).from();
        if (Arrays.compareUnsigned(pastAfter, range.from()) > 0) {
            range = new Cursor(pastAfter, range.to(), false);
        }
        List<Directory.Entry> entries = new ArrayList<>();
        // The first read is enough, unless some rows are out of reach or still being built.
        int rows = limit;
        for (boolean more = true; more && entries.size() < limit; ) {
            Table.Page<String, Listing> page = vats.read(range, rows);
            rows = ROWS_READ_AT_ONCE;
            for (Table.Row<String, Listing> row : page.rows()) {
                Listing vat = row.value();
                if (entries.size() < limit && isBuilt(vat.root()) && reach.covers(row.key(), vat.program())) {
                    int kernel = kernelOf(vat.root());
                    entries.add(new Directory.Entry(
                            row.key(), vat.program(), vat.className(), kernel, hosts.regionOf(kernel)));
                }
            }
            range = page.rest();
            more = page.hasMore();
        }
        return entries;
    }

    private Listing listing(String name, Reach reach) {
        Listing listing = vats.get(name);
        if (listing == null) {
            throw new Refusals.NoSuchVat(name);
        }
        reach.check(name, listing.program());
        return listing;
    }

    private boolean isBuilt(Remote root) {
        return !Names.isPromise(hosts.nameOf(root));
    }

    private int kernelOf(Remote root) {
        return Names.maker(hosts.nameOf(root));
    }
}
