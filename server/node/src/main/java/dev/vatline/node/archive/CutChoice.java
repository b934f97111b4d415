package dev.vatline.node.archive;

import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.clock.ClusterTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Finds the cut of a time. When the clocks go back, cuts are named a millisecond apart until their time has come again. Nothing
 * shows whether the clocks were wrong before that or after it, so a time that is in doubt is refused. It blocks.
 */
public final class CutChoice {
    private final ArchiveStore store;
    private final Encryption.Opener opener;
    private final List<Cut> cuts;

    private CutChoice(ArchiveStore store, Encryption.Opener opener) {
        this.store = store;
        this.opener = opener;
        cuts = ArchiveNames.cutsIn(store);
    }

    /** The last cut that has nothing from after a time. A cut's own time and {@link Instant#MAX} are never in doubt. */
    public static Cut lastBy(ArchiveStore store, Encryption.Opener opener, Instant time) {
        return new CutChoice(store, opener).choose(time);
    }

    private Cut choose(Instant time) {
        if (cuts.isEmpty()) {
            throw new BackupException(store + " has no cut: is it an archive, and has its first full copy finished?");
        }
        int chosen = lastBy(time);
        if (chosen < 0) {
            throw new BackupException("%s has no cut by %s. Its first is of %s".formatted(store, time, timeOf(0)));
        }
        if (!time.equals(Instant.MAX) && !time.equals(timeOf(chosen))) {
            requireNoDoubt(time, chosen);
        }
        return cuts.get(chosen);
    }

    /** Looks at the chosen cut, and at each run that it is in or before. Two archivers can give two cuts of a run one time. */
    private void requireNoDoubt(Instant time, int chosen) {
        Instant own =
                CutObject.fetch(store, opener, cuts.get(chosen)).manifest().started();
        for (int last = cuts.size() - 1; last >= chosen; last--) {
            int before = last;
            while (before > 0 && !timeOf(before - 1).plusMillis(1).isBefore(timeOf(before))) {
                before--;
            }
            if (before < last) {
                Instant shown = earliestShown(cuts.subList(before + 1, last + 1))
                        .orElseThrow(() -> new BackupException(
                                ("%s is in doubt, since the clocks may have gone back, and the cuts that would show how far are damaged"
                                                + " or for another key. To take the last cut by that time, give its exact time, %s, and check it with `export`")
                                        .formatted(time, timeOf(chosen))));
                if (isWellBefore(shown, before) && chosen >= lastBy(shown)) {
                    throw new BackupException(
                            ("%s is in doubt, since the clocks went back from %s to %s. The cuts made after"
                                            + " that are named %s to %s, a millisecond apart. If the clocks were right before, try the cut of %s."
                                            + " If they were ahead, try those cuts. Give `latest` or the exact time of a cut, and"
                                            + " check it with `export`")
                                    .formatted(
                                            time,
                                            timeOf(before),
                                            shown,
                                            timeOf(before + 1),
                                            timeOf(last),
                                            timeOf(Math.min(chosen, before))));
                }
            }
            last = before;
        }
        if (isWellBefore(own, chosen)) {
            throw new BackupException(
                    ("%s is in doubt, since the clocks had gone back to %s when the cut of %s was made. Give `latest` or the"
                                    + " exact time of a cut, and check it with `export`")
                            .formatted(time, own, timeOf(chosen)));
        }
    }

    private boolean isWellBefore(Instant shown, int cut) {
        return shown.plusMillis(ClusterTime.TOLERANCE_MILLIS).isBefore(timeOf(cut));
    }

    /** Its index, or -1. */
    private int lastBy(Instant time) {
        return (int) cuts.stream().filter(cut -> !cut.time().isAfter(time)).count() - 1;
    }

    private Instant timeOf(int cut) {
        return cuts.get(cut).time();
    }

    /** By the first and the last of them that can be opened. */
    private Optional<Instant> earliestShown(List<Cut> run) {
        return firstShown(run)
                .map(first -> firstShown(run.reversed()).filter(first::isAfter).orElse(first));
    }

    private Optional<Instant> firstShown(List<Cut> run) {
        for (Cut cut : run) {
            byte[] sealed = Encryption.fetch(store, cut.name());
            try {
                return Optional.of(
                        CutObject.open(opener, cut.name(), sealed).manifest().started());
            } catch (BackupException _) {
                // Nobody asked for this cut, and the next one shows the same leap.
            }
        }
        return Optional.empty();
    }
}
