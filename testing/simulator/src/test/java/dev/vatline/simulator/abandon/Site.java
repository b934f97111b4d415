package dev.vatline.simulator.abandon;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Salvage;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A world with an operator in the east, who makes vats, moves them and abandons kernels. */
final class Site {
    interface Book extends Remote {
        Promise<List<String>> write(String entry);

        /** Keeps another book, in which {@link #writeKept} writes. */
        Promise<Void> keep(Book book);

        Book kept();

        Promise<List<String>> writeKept(String entry);

        /** Writes in the kept book, and has another keep it too. */
        Promise<Void> passKept(Book keeper);

        /** A promise for this book, which waits for {@link #open}. */
        Book whenOpen();

        void open();

        Promise<Void> refuse();

        /** Another book in the same vat. */
        Book another();

        /** Writes in a book, and then sends it to wait in the keeper's promise. */
        Promise<Void> give(Book book, Book keeper);
    }

    static final class Ledger extends Durable<Void> implements Book {
        private final List<String> entries = new ArrayList<>();
        private final List<Book> kept = new ArrayList<>();
        private final List<Deferred<Book>> unopened = new ArrayList<>();

        @Override
        public Promise<List<String>> write(String entry) {
            entries.add(entry);
            return Promise.of(entries);
        }

        @Override
        public Promise<Void> keep(Book book) {
            kept.add(book);
            return Promise.done();
        }

        @Override
        public Book kept() {
            return kept.getFirst();
        }

        @Override
        public Promise<List<String>> writeKept(String entry) {
            return kept.getFirst().write(entry);
        }

        @Override
        public Promise<Void> passKept(Book keeper) {
            var _ = writeKept("first");
            return keeper.keep(kept.getFirst());
        }

        @Override
        public Book whenOpen() {
            unopened.add(newPromise());
            return unopened.getLast().promise().as(Book.class);
        }

        @Override
        public void open() {
            unopened.removeFirst().resolver().resolve(this);
        }

        @Override
        public Promise<Void> refuse() {
            throw new Refusal("no");
        }

        @Override
        public Book another() {
            return new Ledger();
        }

        @Override
        public Promise<Void> give(Book book, Book keeper) {
            var _ = book.write("given");
            var _ = keeper.whenOpen().keep(book);
            return Promise.done();
        }
    }

    private static final int PATIENCE_SECONDS = 60;

    final World world;
    final Client client;
    final SimulatedSalvage tools;
    private int clients;

    Site(World world) {
        this.world = world;
        client = world.client("east");
        tools = new SimulatedSalvage(world, "east");
    }

    /** Kernels 0 to 2 are in the east, 3 to 5 in the west and 6 to 8 in the south. */
    static Site large() {
        return new Site(World.plan().replicas(1).start());
    }

    /** Kernel 0 is in the east, 1 in the west and 2 in the south. */
    static Site small() {
        return new Site(World.plan().nodesPerRegion(1).replicas(1).start());
    }

    /** Only its name holds the new vat. */
    void create(String name, int kernel) {
        try (Client maker = clientOn(2)) {
            maker.await(
                    maker.create(name, Book.class, Blueprint.of(Ledger.class).onKernel(kernel)));
        }
    }

    Book book(String name, int kernel) {
        return client.await(
                client.create(name, Book.class, Blueprint.of(Ledger.class).onKernel(kernel)));
    }

    Client clientOn(int kernel) {
        String region = world.map().kernel(kernel).region();
        return world.clientProcess("visitor-" + clients++, region, options -> options.onKernel(kernel))
                .client();
    }

    /** Looks a vat up and then calls it, in a session that has never held it. */
    List<String> writeFrom(int kernel, String name, String entry) {
        try (Client writer = clientOn(kernel)) {
            return writer.await(writer.await(writer.lookup(name, Book.class)).write(entry));
        } finally {
            world.settle();
        }
    }

    Promise<?> startMove(String name, int kernel) {
        return client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED));
    }

    void move(String name, int kernel) {
        client.await(startMove(name, kernel));
        world.settle();
    }

    /** A new leader has none of the hints that a move publishes. */
    void restart(int kernel) {
        SimulatedNode leader = world.leaderOf(kernel);
        leader.crash();
        leader.restart();
        world.settle();
    }

    void freeze(String from, String to) {
        for (SimulatedNode sender : world.nodesIn(from)) {
            world.nodesIn(to).forEach(receiver -> world.network().freeze(sender.host(), receiver.host()));
        }
    }

    /** Has the map give up the south, and repairs nothing yet. */
    void loseTheSouth() {
        world.isolate("south");
        amend(new MetadataChange.Abandon(world.map().kernelsLostWith("south"), "south"));
    }

    Salvage.Report abandonTheSouth() {
        loseTheSouth();
        return repair();
    }

    void abandon(int kernel) {
        world.leaderOf(kernel).destroy();
        amend(new MetadataChange.Abandon(List.of(kernel), ""));
        repair();
    }

    Salvage.Report repair() {
        return tools.start().run(false);
    }

    /** Breaks the east's promises for the vats in the west, as a repair at cluster version 4 did if the south had made them. */
    void breakPromisesInTheWest() {
        List<Repair> repairs = new ArrayList<>();
        Space.ENTRIES.forEach(
                world.rows(1),
                (entry, _) -> Space.WATCHERS.forEach(world.rows(0), (_, in) -> {
                    if (Names.isPromise(entry.minor())) {
                        repairs.add(new Repair.Tell(
                                entry.major(), entry.minor(), Watcher.read(in).ticket()));
                    }
                }));
        world.leaderOf(1).drivers().stream()
                .filter(driver -> driver.id() == 1)
                .forEach(driver -> driver.tell(kernel -> kernel.repair(new Repair.Batch(0, 1, repairs, false))));
        world.run(Duration.ofSeconds(1));
    }

    /** Asks until the map agrees. */
    void amend(MetadataChange amendment) {
        for (int second = 0; second < PATIENCE_SECONDS; second++) {
            if (world.await(world.operator("east").ask(new AdminRequest.Amend(amendment))) instanceof AdminReply.Done) {
                return;
            }
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("the map never agreed to " + amendment);
    }

    /** The type of a promise's failure, or nothing if it succeeds. */
    String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("");
    }

    String nameInShard(int shard) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> "book-" + number)
                .filter(name -> Shards.numberOf(name, world) == shard)
                .findFirst()
                .orElseThrow();
    }
}
