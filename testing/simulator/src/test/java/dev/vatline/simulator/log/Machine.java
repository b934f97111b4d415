package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.log.Storage;
import dev.vatline.log.file.LogFiles;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.View;
import dev.vatline.platform.Loop;
import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.UnreadableException;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One simulated machine, with a replica that writes to the ledger when it leads. */
final class Machine implements Replica.Listener {
    final int id;
    final SimulatedDisk disk;
    long heardUntilNanos;
    SimulatedProcess process;
    Replica replica;
    Leadership leadership;
    int waiting;
    final Map<Long, View> cuts = new HashMap<>();

    /** Its own copy of the map, if there are {@link Keepers}. Otherwise it has the latest. */
    Keepers.Seat seat;

    /** What its next process is given in place of its own loop and storage. */
    UnaryOperator<Loop> wrapLoop = UnaryOperator.identity();

    UnaryOperator<Storage> wrapStorage = UnaryOperator.identity();

    private final Group group;
    private Loop loop;
    private Ledger.Version version;
    private TentativeWriter tentative;

    /** A second process under this one's number, or null. */
    private Machine twin;

    /** The members whose next answer in an election goes to the twin. */
    private final BitSet answeringTwin = new BitSet();

    Machine(Group group, int id) {
        this.group = group;
        this.id = id;
        this.disk = new SimulatedDisk(group.random.split());
    }

    boolean isUp() {
        return process != null && !process.isDead();
    }

    boolean is(ReplicaStatus.Role role) {
        return isUp() && status().role() == role;
    }

    ReplicaStatus status() {
        return replica.status();
    }

    /** Whether it leads, and lacks a batch that was released. */
    boolean hasLostCommits() {
        return leadership != null && version != null && !group.ledger.isCurrent(version);
    }

    /** Drafts, and snapshots that are not installed. */
    List<String> unfinishedFiles() {
        Disk folder = disk.storage().disk().folder("replica-7");
        long generation = LogFiles.generation(folder);
        return folder.list().stream()
                .filter(name -> name.endsWith(".draft")
                        || (name.startsWith("checkpoint-")
                                && (Long.parseLong(name.substring("checkpoint-".length())) > generation
                                        || folder.folder(name).list().stream()
                                                .anyMatch(file -> file.startsWith("draft")))))
                .toList();
    }

    void start() {
        leadership = null;
        process = new SimulatedProcess(group.timeline, 0).using(disk);
        loop = wrapLoop.apply(process.newLoop());
        Replica.Identity identity = new Replica.Identity(7, id, group.founders, group.random.nextLong());
        replica = Replica.open(
                identity,
                loop,
                wrapStorage.apply(disk.storage()),
                (to, packet) -> group.send(id, to, packet),
                this,
                group.tuning);
        readMap();
    }

    void readMap() {
        replica.wishes().setMembers(seat == null ? group.wanted : seat.wanted());
        replica.wishes().setRegions(group.regions);
        replica.wishes().setZones(group.zones);
        replica.wishes().setMapVersion(seat == null ? group.mapVersion : seat.version());
        if (seat != null) {
            replica.wishes().setLeaving(seat.leaving());
        }
    }

    void kill() {
        process.kill();
        leadership = null;
    }

    void losePower() {
        kill();
        disk.losePower();
    }

    void destroy() {
        kill();
        disk.erase();
    }

    /** Kills it, and deletes its checkpoint. */
    void loseCheckpoint() {
        kill();
        Disk folder = disk.storage().disk().folder("replica-7");
        folder.list().stream().filter(name -> name.startsWith("checkpoint-")).forEach(folder::delete);
        folder.sync();
    }

    /** Starts a second process on a copy of the disk. Both get every packet, except that a voter answers them in turn. */
    Machine startTwin() {
        twin = new Machine(group, id);
        twin.disk.restore(disk.copy());
        twin.seat = seat;
        twin.start();
        return twin;
    }

    void endTwin() {
        twin.kill();
        twin = null;
    }

    void deliver(int from, byte[] packet) {
        if (twin == null) {
            receive(from, packet);
        } else if (Packets.decode(packet) instanceof Message.VoteResponse) {
            (answeringTwin.get(from) ? twin : this).receive(from, packet);
            answeringTwin.flip(from);
        } else {
            receive(from, packet);
            twin.receive(from, packet);
        }
    }

    private void receive(int from, byte[] packet) {
        if (isUp()) {
            Replica receiver = replica;
            loop.execute(() -> receiver.receive(from, packet));
        }
    }

    /** Writes and commits one random batch, if it leads and may. */
    void write() {
        if (!isUp() || process.isPaused() || leadership == null || leadership.isBacklogged() || version == null) {
            return;
        }
        try {
            Ledger.Version written = group.ledger.write(version, leadership.rows());
            version = written;
            waiting++;
            if (group.isTentative) {
                tentative.commit(written, () -> waiting--);
                return;
            }
            delegate(written);
            leadership.commit(() -> {
                waiting--;
                group.ledger.release(written);
            });
        } catch (DamageException | UnreadableException e) {
            version = null;
        }
    }

    /** Sends the batch's name to a random region, if a follower can release it there. */
    private void delegate(Ledger.Version written) {
        int releaser = group.regions.isEmpty()
                ? Replica.NOBODY
                : leadership.releaserFor(group.random.nextInt(group.regions.size()));
        if (releaser != Replica.NOBODY) {
            byte[] packet = ByteBuffer.allocate(4).putInt(written.name()).array();
            leadership.delegate(releaser, packet, () -> release(id, packet));
        }
    }

    @Override
    public void release(int leader, byte[] packet) {
        group.ledger.releaseElsewhere(ByteBuffer.wrap(packet).getInt());
    }

    @Override
    public void cut(long cut, View rows) {
        cuts.put(cut, rows);
    }

    @Override
    public void lead(Leadership started) {
        assertThat(leadership).isNull();
        group.leaderships++;
        leadership = started;
        waiting = 0;
        try {
            tentative = new TentativeWriter(group, started, () -> loop.execute(replica::standAgain));
            version = group.isTentative ? tentative.inherit() : group.ledger.check(started.rows());
        } catch (DamageException | UnreadableException e) {
            version = null;
        }
    }

    @Override
    public void deposed() {
        assertThat(leadership).isNotNull();
        leadership = null;
    }

    @Override
    public void leaderChanged(int leader, int term) {
        group.ledger.sawLeader(leader, term);
    }
}
