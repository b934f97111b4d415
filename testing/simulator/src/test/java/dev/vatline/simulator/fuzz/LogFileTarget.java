package dev.vatline.simulator.fuzz;

import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.LogTuning;
import dev.vatline.log.Replica;
import dev.vatline.platform.disk.Disk;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Damages the log files of a lone replica, and opens it. It may refuse to lead. If it leads, it has the first so many
 * commits exactly, and one edit costs none.
 *
 * <p>Each four bytes of input are one edit: a file, an offset, and bits to flip there or zero to cut the file short.
 */
final class LogFileTarget implements Target {
    private static final int COMMITS = 40;
    private static final int EDIT_BYTES = 4;
    private static final LogTuning SMALL_SEGMENTS = new LogTuning(1 << 20, 1 << 20, 1 << 10, 1 << 20, 64);

    private final SimulatedDisk.Image sound;

    LogFileTarget() {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        Timeline timeline = new Timeline();
        Leadership leadership = lead(timeline, disk);
        for (int commit = 0; commit < COMMITS; commit++) {
            leadership.rows().put(new byte[] {1, (byte) commit}, valueOf(commit));
            leadership.commit(() -> {});
            timeline.runUntil(timeline.nowNanos() + Duration.ofMillis(10).toNanos());
        }
        sound = disk.copy();
    }

    /** Edits that undo each other. */
    @Override
    public List<byte[]> seeds() {
        return List.of(new byte[] {0, 0, 50, 1, 0, 0, 50, 1}, new byte[] {2, 1, 0, 8, 2, 1, 0, 8});
    }

    @Override
    public boolean run(byte[] input) {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        disk.restore(sound);
        for (ByteBuffer edits = ByteBuffer.wrap(input); edits.remaining() >= EDIT_BYTES; ) {
            edit(disk.storage().disk().folder("replica-0"), edits.get() & 0xFF, edits.getChar(), edits.get());
        }
        Leadership leadership = lead(new Timeline(), disk);
        if (leadership == null) {
            return false;
        }
        List<Rows.Row> rows = leadership.rows().scan(new byte[] {1}, new byte[] {1, -1}, 2 * COMMITS, false);
        for (int commit = 0; commit < rows.size(); commit++) {
            if (rows.get(commit).key()[1] != commit
                    || !Arrays.equals(rows.get(commit).value(), valueOf(commit))) {
                throw new AssertionError("commit " + commit + " is missing or changed, and the replica leads");
            }
        }
        if (input.length == EDIT_BYTES && rows.size() < COMMITS) {
            throw new AssertionError("one edit silently cost " + (COMMITS - rows.size()) + " commits");
        }
        return true;
    }

    private static void edit(Disk folder, int choice, int offset, byte bits) {
        List<String> names = folder.list().stream()
                .filter(name -> !name.startsWith("checkpoint"))
                .toList();
        try (Disk.File file = folder.open(names.get(choice % names.size()))) {
            if (file.size() == 0) {
                return;
            }
            long at = offset % file.size();
            if (bits == 0) {
                file.truncate(at);
            } else {
                file.write(at, new byte[] {(byte) (file.read(at, 1)[0] ^ bits)}, 1);
            }
        }
    }

    private static byte[] valueOf(int commit) {
        byte[] value = new byte[3 * commit];
        Arrays.fill(value, (byte) commit);
        return value;
    }

    /** Null if the replica does not come to lead. */
    private static Leadership lead(Timeline timeline, SimulatedDisk disk) {
        Leadership[] granted = {null};
        Replica.Listener listener = new Replica.Listener() {
            @Override
            public void lead(Leadership leadership) {
                granted[0] = leadership;
            }

            @Override
            public void deposed() {
                granted[0] = null;
            }

            @Override
            public void leaderChanged(int leader, int term) {}
        };
        Replica.open(
                        new Replica.Identity(0, 0, List.of(0), 1),
                        new SimulatedProcess(timeline, 0).newLoop(),
                        disk.storage(),
                        (_, _) -> {},
                        listener,
                        SMALL_SEGMENTS)
                .wishes()
                .setMembers(List.of(0));
        timeline.runUntil(Duration.ofSeconds(2).toNanos());
        return granted[0];
    }
}
