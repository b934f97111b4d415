package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.service.Service;
import dev.vatline.values.directory.Order;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The services among one shard's vats.
 *
 * @param names of all that may be one, so that listing them reads no other vat's row
 */
record ServiceNames(Table<String, Boolean> names, Shard shard) implements Calls.OfServiceNames, Steps.OfServiceNames {
    private static final int MOST_LISTED = 10_000;

    @Override
    public Promise<Void> addService(Order order) {
        return noteOnceBuilt(order.name(), shard.register(order, false, Reach.UNLIMITED, Optional.empty()));
    }

    Promise<Void> noteOnceBuilt(String name, Remote root) {
        return shard.hosts().after(root).serviceAdded(name, Promise.of(root));
    }

    @Override
    public Promise<Void> serviceAdded(String name, Promise<Remote> root) {
        var _ = root.get();
        names.put(name, true);
        return Promise.done();
    }

    @Override
    public Service findService(String name) {
        return shard.inOrder(name, () -> findServiceNow(name), steps -> steps.findServiceNow(name));
    }

    @Override
    public Service findServiceNow(String name) {
        return listed(name).orElseThrow(() -> new Refusals.NoSuchService(name)).service();
    }

    @Override
    public Promise<List<String>> listServicesOfShard() {
        Map<Boolean, List<String>> byExistence = names.read(names.all(), MOST_LISTED).rows().stream()
                .map(Table.Row::key)
                .collect(Collectors.partitioningBy(name -> listed(name).isPresent()));
        byExistence.getOrDefault(false, List.of()).forEach(names::remove);
        return Promise.of(byExistence.getOrDefault(true, List.of()));
    }

    private Optional<Shard.Listing> listed(String name) {
        return Optional.ofNullable(shard.vats().get(name)).filter(Shard.Listing::isService);
    }
}
