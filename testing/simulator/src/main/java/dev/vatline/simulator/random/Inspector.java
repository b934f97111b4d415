package dev.vatline.simulator.random;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Looks at a {@link Traffic}'s vats once all has healed, with new clients, whose references no loss or cut has broken. */
final class Inspector implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(10);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    final World world;
    final Client client;

    private final String name;
    private final UnaryOperator<ClientOptions> options;
    private final boolean mayLackVats;
    private final List<Client> clients = new ArrayList<>();

    Inspector(World world, String name, UnaryOperator<ClientOptions> options, boolean mayLackVats) {
        this.world = world;
        this.name = name;
        this.options = options;
        this.mayLackVats = mayLackVats;
        client = newClient();
    }

    /** It is closed with this inspector. */
    Client newClient() {
        clients.add(world.clientProcess(name + "-inspector-" + clients.size(), "east", options)
                .client());
        return clients.getLast();
    }

    /** Whether a vat or a service has survived. It asks the kernels, so a survivor that has lost its name is noticed. */
    boolean has(String vat) {
        if (!mayLackVats) {
            return true;
        }
        world.settle();
        return world.kernelIds().stream()
                .flatMap(kernel -> world.kernel(kernel).examine(Query.of(Range.all(Space.VATS))).facts().stream())
                .anyMatch(fact ->
                        fact instanceof Fact.Hosted hosted && hosted.name().equals(vat) && !hosted.isEnding());
    }

    <T extends Remote> Optional<T> find(String vat, Class<T> type) {
        return has(vat) ? Optional.of(client.await(client.lookup(vat, type), PATIENCE)) : Optional.empty();
    }

    <T> T await(Promise<T> promise) {
        return client.await(promise, PATIENCE);
    }

    /** For a question that takes time itself. */
    void demand(BooleanSupplier holds, String otherwise) {
        demand(holds, () -> otherwise);
    }

    void demand(BooleanSupplier holds, Supplier<String> otherwise) {
        for (long endNanos = world.nowNanos() + PATIENCE.toNanos(); !holds.getAsBoolean(); world.run(BETWEEN_LOOKS)) {
            if (world.nowNanos() > endNanos) {
                throw world.failure(otherwise.get());
            }
        }
    }

    /** Every call in a service's backlog must be answered. */
    void drain(String service) {
        demand(() -> waitingAt(service) == 0, "the service " + service + " never answered all its calls");
    }

    long waitingAt(String service) {
        return await(client.frontDesk().describeService(service)).waiting();
    }

    /** Ends those that have survived. */
    void end(List<String> vats) {
        vats.stream().filter(this::has).toList().forEach(vat -> await(client.end(vat)));
    }

    @Override
    public void close() {
        clients.forEach(Client::close);
    }
}
