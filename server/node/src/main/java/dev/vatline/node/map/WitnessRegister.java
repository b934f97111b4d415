package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Progress;
import dev.vatline.node.peer.Testimony;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Shows that the only keeper's folder is from before one of its witnesses joined, whatever has become of the map. The keeper saves
 * each witness here before it tells it so. One that was told so, and is not here, was told by a later state of this folder.
 * Only the first loop uses it. See journal/design/witness-registers.md.
 */
final class WitnessRegister {
    private static final String FILE = "witnesses";

    private final SavedFile file;
    private final Self self;
    private final long id;

    /** How many nodes the map had when this began. The keeper's kernels wait for those at every start. */
    private final int firstNodes;

    private final Set<Long> witnesses = new TreeSet<>();

    /** The keepers' registers that list this one. */
    private final Set<Long> listedIn = new TreeSet<>();

    /** What nodes that the map has forgotten said before they stopped, by witness. */
    private final Map<Long, Testimony> hearsay = new TreeMap<>();

    private Set<Long> savedWitnesses = Set.of();

    /**
     * Blocks.
     *
     * @param hasRun whether a node has run on this folder before
     */
    WitnessRegister(Loop loop, Storage storage, Self self, boolean hasRun, long random) {
        this.self = self;
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
        if (saved == null) {
            // Every copy of a folder that an earlier release wrote must come to the same id.
            boolean isUpgraded = hasRun && !storage.disk().list().contains(FILE);
            id = isUpgraded ? self.name().hashCode() : random;
            firstNodes = self.map().nodes().size();
            if (hasOneKeeper()) {
                loop.execute(() -> save(() -> {}));
            }
        } else {
            Decoder in = new Decoder(saved);
            id = in.number();
            firstNodes = in.count();
            witnesses.addAll(in.list(Decoder::number));
            listedIn.addAll(in.list(Decoder::number));
            in.list(Testimony::read).forEach(each -> hearsay.put(each.witness(), each));
            savedWitnesses = Set.copyOf(witnesses);
        }
    }

    /** Whether a witness proves that this folder has gone back to before it joined. */
    boolean hasForgotten(Testimony said) {
        return (said.isDismissal() || (said.node() >= firstNodes && hasGivenReceipt(said)))
                && !witnesses.contains(said.witness());
    }

    boolean hasGivenReceipt(Testimony said) {
        return said.registers().contains(id);
    }

    void add(Testimony said) {
        if (witnesses.add(said.witness()) || !savedWitnesses.contains(said.witness())) {
            save(() -> {});
        }
    }

    /** This register's id, once its file lists that witness. */
    Optional<Long> receiptFor(Testimony said) {
        return savedWitnesses.contains(said.witness()) ? Optional.of(id) : Optional.empty();
    }

    void takeReceipt(long register) {
        if (listedIn.add(register)) {
            save(() -> {});
        }
    }

    /** Empty unless this node is a member of a cluster with one keeper. */
    Optional<Testimony> testify(List<Progress> echoes) {
        return hasOneKeeper() && self.id() != ClusterMap.NOBODY
                ? Optional.of(new Testimony(id, self.id(), List.copyOf(listedIn), echoes))
                : Optional.empty();
    }

    /** Runs {@code then} once the disk has had its turn to save it. */
    void keepHearsay(Testimony said, Runnable then) {
        hearsay.put(said.witness(), said);
        save(then);
    }

    List<Testimony> hearsay() {
        return List.copyOf(hearsay.values());
    }

    private boolean hasOneKeeper() {
        return self.metadata().keepers().replicas().size() == 1;
    }

    private void save(Runnable then) {
        List<Long> listed = List.copyOf(witnesses);
        Encoder out = new Encoder().number(id).number(firstNodes);
        out.list(listed, (each, to) -> to.number(each));
        out.list(List.copyOf(listedIn), (each, to) -> to.number(each));
        file.save(out.list(hearsay(), Testimony::write).finish(), isDone -> {
            if (isDone) {
                savedWitnesses = Set.copyOf(listed);
            }
            then.run();
        });
    }
}
