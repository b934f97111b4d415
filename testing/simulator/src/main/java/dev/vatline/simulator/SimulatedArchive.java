package dev.vatline.simulator;

import dev.vatline.base.Encoder;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.archive.ArchiveNames;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.archive.CutChoice;
import dev.vatline.node.archive.Unpacking;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Restore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An archiver of a world, and a store in memory that can fail. Objects are not encrypted, but bound to their names by a digest. */
public final class SimulatedArchive implements ArchiveStore, Archiver.Listener {
    private static final int DIGEST_BYTES = 32;
    private static final int PAGE_NAMES = 20;

    /** By name. A test may damage them. */
    public final NavigableMap<String, byte[]> objects = new TreeMap<>();

    public final List<String> failures = new ArrayList<>();

    private final World world;
    private final SplittableRandom random;
    private Duration clockError = Duration.ZERO;
    private double failingShare;
    private Consumer<String> beforeCall = _ -> {};
    private boolean isListed = true;
    private int storedCuts;

    public SimulatedArchive(World world) {
        this.world = world;
        random = world.random();
    }

    public Archiver archiver(AdminClient admin, Archiver.Schedule schedule) {
        return new Archiver(
                admin,
                world::await,
                () -> world.nowNanos() / 1_000_000,
                () -> world.now().plus(clockError).toEpochMilli(),
                random.split(),
                new Archiver.Target(this, SimulatedArchive::seal),
                schedule,
                this);
    }

    /** Runs the world for at least a time, with an archiver that looks often. */
    public void follow(Archiver archiver, Duration time) {
        for (long endNanos = world.nowNanos() + time.toNanos(); world.nowNanos() < endNanos; ) {
            world.run(Duration.ofMillis(archiver.step() ? 0 : 50));
        }
    }

    /** How far the date of the archiver's machine is ahead. */
    public void setClockError(Duration error) {
        clockError = error;
    }

    /** Has that share of its calls fail. A put that fails may have taken effect. */
    public void setFailingShare(double share) {
        failingShare = share;
    }

    /** It hears of each call, as in {@code put full/...}, and may take time or throw. */
    public void setBeforeCall(Consumer<String> listener) {
        beforeCall = listener;
    }

    /** As a bucket does that tidies the path of an object, and not the prefix of a listing. */
    public void hideFromListings() {
        isListed = false;
    }

    public List<Cut> cuts() {
        return ArchiveNames.cutsIn(this);
    }

    public Cut lastCut(Instant time) {
        return CutChoice.lastBy(this, SimulatedArchive::open, time);
    }

    public Restore unpack(Cut cut, Path folder) {
        Unpacking.unpack(this, SimulatedArchive::open, cut, folder);
        return Restore.open(folder);
    }

    public static byte[] seal(byte[] plain, byte[] name) {
        return ByteBuffer.allocate(DIGEST_BYTES + plain.length)
                .put(digest(plain, name))
                .put(plain)
                .array();
    }

    public static byte[] open(byte[] sealed, byte[] name) throws GeneralSecurityException {
        byte[] plain = Arrays.copyOfRange(sealed, Math.min(DIGEST_BYTES, sealed.length), sealed.length);
        if (!Arrays.equals(sealed, seal(plain, name))) {
            throw new GeneralSecurityException();
        }
        return plain;
    }

    private static byte[] digest(byte[] plain, byte[] name) {
        return Tokens.sha256(new Encoder().bytes(name).bytes(plain).finish());
    }

    @Override
    public void put(String name, byte[] contents) {
        beforeCall.accept("put " + name);
        mayFail();
        byte[] earlier = objects.put(name, contents);
        if (earlier != null && !Arrays.equals(earlier, contents)) {
            throw world.failure("the archive's " + name + " was stored twice, with different contents");
        }
        mayFail();
    }

    @Override
    public Optional<byte[]> get(String name) {
        beforeCall.accept("get " + name);
        mayFail();
        return Optional.ofNullable(objects.get(name));
    }

    @Override
    public boolean has(String name) {
        return get(name).isPresent();
    }

    @Override
    public Page page(String folder, String after) {
        beforeCall.accept("list " + folder);
        mayFail();
        List<String> names = objects.tailMap(after, false).keySet().stream()
                .filter(name -> isListed && name.startsWith(folder + "/"))
                .limit(PAGE_NAMES)
                .toList();
        return new Page(names, names.size() < PAGE_NAMES);
    }

    @Override
    public void delete(List<String> names) {
        for (String name : names) {
            beforeCall.accept("delete " + name);
            mayFail();
            objects.remove(name);
        }
    }

    /** How many it has stored, of which some may have been pruned. */
    public int storedCuts() {
        return storedCuts;
    }

    @Override
    public void cut(Cut cut) {
        storedCuts++;
    }

    @Override
    public void failed(String what) {
        failures.add(what);
        world.trace().note(what);
    }

    private void mayFail() {
        if (random.nextDouble() < failingShare) {
            throw new BackupException("the store is down");
        }
    }

    @Override
    public String toString() {
        return "the archive";
    }
}
