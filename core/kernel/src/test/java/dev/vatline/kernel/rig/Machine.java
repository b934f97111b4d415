package dev.vatline.kernel.rig;

import dev.vatline.base.RowFetcher;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.wire.session.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One kernel and the least driver that it needs: rows, commits that take time, and crashes. */
public final class Machine {
    /** A client's end of a connection. */
    interface Peer {
        void receive(byte[] packet);

        void closed();
    }

    /** Its answers are random, and some fetches outlast a waiting vat's alarm. */
    private final class SlowDisk implements RowFetcher {
        @Override
        public boolean isSlow() {
            return rig.dice.nextInt(10) > 0;
        }

        @Override
        public boolean isAtHand(Read read) {
            return rig.dice.nextInt(3) == 0;
        }

        @Override
        public void fetch(List<Read> reads, Runnable then) {
            rig.clock.after(rig.dice.nextInt(rig.dice.nextInt(8) == 0 ? 300 : 10), () -> use(_ -> then.run()));
        }
    }

    public final int id;
    public final MemoryRows rows = new MemoryRows();
    public boolean expectsAnomalies;
    private final Rig rig;
    private final Settings settings;
    private final Programs programs;
    private final Map<Long, Peer> connections = new LinkedHashMap<>();
    private List<Runnable> onCommit = new ArrayList<>();
    private Kernel kernel;
    private int life;
    private long wakeAtMillis = Long.MAX_VALUE;
    private long lastCommitMillis;
    private final Map<Long, Deque<byte[]>> untaken = new HashMap<>();
    private long connectionCount;
    private long commits;
    private boolean isCrawling;
    private long budgetRows = Long.MAX_VALUE;

    Machine(Rig rig, int id, Settings settings, Rig.Cast cast) {
        this.rig = rig;
        this.id = id;
        this.settings = settings;
        programs = cast.programsFor(this);
        open();
    }

    private void open() {
        kernel = Kernel.open(id, rows, programs, settings);
        kernel.raiseVersion(rig.version);
        kernel.observe(new Observer() {
            @Override
            public void connectionCut(String vat) {
                rig.whenCut.accept(vat);
            }
        });
        if (rig.has(Weather.SCARCE_HEAP) || rig.has(Weather.SLOW_DISK)) {
            kernel.heed(new Pressure() {
                @Override
                public long unclaimedBytes(long shareBytes) {
                    return rig.has(Weather.SCARCE_HEAP) ? 0 : Pressure.NONE.unclaimedBytes(shareBytes);
                }

                @Override
                public boolean claimsHeap(long claimant, int percent) {
                    return !rig.has(Weather.SCARCE_HEAP) || rig.dice.nextInt(4) > 0;
                }

                @Override
                public RowFetcher rowFetcher() {
                    return rig.has(Weather.SLOW_DISK) ? new SlowDisk() : RowFetcher.NONE;
                }
            });
        }
        // After a crash it cannot know that it has lost no commit, and so skips.
        use(opened -> {
            if (life > 0) {
                opened.lead(life + 1, _ -> false, _ -> true);
            }
        });
    }

    public boolean isUp() {
        return kernel != null;
    }

    public Kernel kernel() {
        return kernel;
    }

    public long commits() {
        return commits;
    }

    /** From now on it does one piece of work in each millisecond, and commits after each that has more behind it. */
    public void crawl() {
        isCrawling = true;
    }

    /** As {@link #crawl}, and fails any piece of work or request that reads and writes more rows than this. */
    public void crawlWithin(long mostRows) {
        crawl();
        budgetRows = mostRows;
    }

    private void withinBudget(Runnable work) {
        long before = rows.reads() + rows.writes();
        work.run();
        long touched = rows.reads() + rows.writes() - before;
        if (touched > budgetRows) {
            throw new AssertionError("one step of kernel " + id + " read and wrote " + touched + " rows");
        }
    }

    /** Does something to the kernel, if it is up, and lets it work afterwards. */
    public void use(Consumer<Kernel> action) {
        if (isUp()) {
            kernel.setTime(rig.clock.wallMillis(), rig.clock.steadyMillis());
            withinBudget(() -> action.accept(kernel));
            wakeAfter(0);
        }
    }

    /** Runs once the current turn has committed, and never if it is lost. */
    public void onCommit(Runnable action) {
        onCommit.add(action);
    }

    /** Loses everything that has not committed. */
    public void crash(long downMillis) {
        if (!isUp()) {
            return;
        }
        checkAnomalies();
        kernel = null;
        life++;
        wakeAtMillis = Long.MAX_VALUE;
        onCommit.clear();
        rows.loseUncommitted();
        List.copyOf(connections.keySet()).forEach(this::disconnect);
        rig.clock.after(downMillis, () -> {
            open();
            if (rig.dice.nextBoolean()) {
                rig.machines.forEach(other -> other.use(peer -> {
                    if (other != this) {
                        peer.routeChanged(id);
                    }
                }));
            }
        });
    }

    /** Crashes, and comes back on an earlier copy of its rows. */
    public void goBackTo(MemoryRows old, long downMillis) {
        crash(downMillis);
        rows.all().forEach(row -> rows.delete(row.key()));
        old.all().forEach(row -> rows.put(row.key(), row.value()));
        rows.commit(rows.writes());
    }

    long connect(Peer peer, Principal principal) {
        long connection = ++connectionCount;
        connections.put(connection, peer);
        use(up -> up.clientConnected(connection, principal));
        return connection;
    }

    void receiveFromClient(long connection, byte[] packet) {
        Deque<byte[]> packets = untaken.computeIfAbsent(connection, _ -> new ArrayDeque<>());
        packets.add(packet);
        if (packets.size() == 1) {
            offer(connection, packets);
        }
    }

    private void offer(long connection, Deque<byte[]> packets) {
        while (connections.containsKey(connection) && !packets.isEmpty()) {
            boolean[] isTaken = {true};
            use(up -> isTaken[0] = up.receiveFromClient(connection, packets.element()));
            if (!isTaken[0]) {
                rig.clock.after(10, () -> offer(connection, packets));
                return;
            }
            packets.remove();
        }
        untaken.remove(connection);
    }

    void disconnect(long connection) {
        Peer peer = connections.remove(connection);
        if (peer != null) {
            use(up -> up.clientDisconnected(connection));
            peer.closed();
        }
    }

    private void wakeAfter(long millis) {
        long atMillis = rig.clock.steadyMillis() + millis;
        if (atMillis < wakeAtMillis) {
            wakeAtMillis = atMillis;
            rig.clock.after(millis, () -> {
                if (wakeAtMillis == atMillis) {
                    wakeAtMillis = Long.MAX_VALUE;
                    withinBudget(this::step);
                }
            });
        }
    }

    private void step() {
        kernel.setTime(rig.clock.wallMillis(), rig.clock.steadyMillis());
        boolean small = rig.has(Weather.SMALL_BUDGETS);
        boolean more = kernel.work(isCrawling ? 1 : small ? rig.dice.nextInt(1, 5) : 1000);
        // A timer that is nearly due is polled while the wall clock stands still, and that must commit nothing.
        if ((isCrawling && more) || kernel.shouldSeal()) {
            seal();
        }
        long dueMillis = more ? (isCrawling ? 1 : small ? rig.dice.nextInt(3) : 0) : kernel.millisUntilDue();
        if (dueMillis != Long.MAX_VALUE) {
            wakeAfter(dueMillis);
        }
    }

    private void seal() {
        List<Output> outputs = kernel.seal();
        if (rig.dice.nextInt(50) == 0) {
            compareWithRecovered();
        }
        List<Runnable> actions = onCommit;
        onCommit = new ArrayList<>();
        long writes = rows.writes();
        int sealedIn = life;
        long delayMillis = rig.has(Weather.SLOW_COMMITS) ? rig.dice.nextInt(30) : 0;
        lastCommitMillis = Math.max(lastCommitMillis, rig.clock.steadyMillis() + delayMillis);
        rig.clock.after(lastCommitMillis - rig.clock.steadyMillis(), () -> {
            if (life == sealedIn) {
                commits++;
                rows.commit(writes);
                actions.forEach(Runnable::run);
                if (rig.crashesNow()) {
                    crash(rig.dice.nextInt(200));
                } else {
                    outputs.forEach(this::release);
                }
            }
        });
    }

    private void release(Output output) {
        switch (output) {
            case Output.ForKernel(int peer, byte[] packet, boolean _, long _, long _, boolean _) ->
                rig.network.send(id, peer, packet);
            case Output.Preview _ -> throw new AssertionError("the rig wants no previews");
            case Output.ForClient(long connection, byte[] packet) -> {
                if (connections.containsKey(connection)) {
                    connections.get(connection).receive(packet);
                }
            }
        }
    }

    /** A kernel that opens the rows as they are at a seal must have the same tables as the one that wrote them. */
    private void compareWithRecovered() {
        checkAnomalies();
        Kernel recovered = Kernel.open(id, rows.copy(), programs, settings);
        recovered.setTime(rig.clock.wallMillis(), rig.clock.steadyMillis());
        Census census = recovered.census();
        // With parked turns, a new leader starts by posting itself one piece of mail, which retries some of them.
        long held = census.heldFrames() - Long.signum(census.parkedTurns());
        String asSealed = census.toString()
                .replaceFirst("heldFrames=[0-9]+", "heldFrames=" + held)
                .replace("anomalies=0", "anomalies=" + kernel.census().anomalies());
        if (!asSealed.equals(kernel.census().toString())
                || !recovered.failures().equals(kernel.failures())
                || !recovered.parkedTurns().equals(kernel.parkedTurns())) {
            throw new AssertionError("kernel " + id + " has " + kernel.census() + " but recovers " + census);
        }
    }

    void checkAnomalies() {
        if (isUp() && !expectsAnomalies && kernel.census().anomalies() != 0) {
            throw new AssertionError("kernel " + id + " met a frame that named something that does not exist");
        }
    }
}
