package dev.vatline.runtime.host;

import dev.vatline.api.Migration;
import dev.vatline.api.Promise;
import dev.vatline.runtime.program.RecordHistory;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Which jars, by digest, run a program's vats in one kernel.
 *
 * @param staged the next version, which some other kernels may already run
 * @param reach see {@link Reach}
 * @param doubtful the names of record components that some version has and the running one may lack. It is absent if the
 *     running version knows all that any could have saved, and empty if the first release made the last change.
 * @param judged those of its jars whose libraries were found to keep no state, or vouched for. Earlier releases judged none.
 * @param records absent until one has changed at cluster version 5
 */
public record Installation(
        String current,
        Optional<String> staged,
        List<String> reach,
        Optional<Set<String>> doubtful,
        Optional<Set<String>> judged,
        Optional<RecordHistory> records) {
    /** As the first release saved it, with the versions that had run before. */
    record WithHistory(String current, Optional<String> staged, List<String> earlier, List<String> reach) {}

    @Migration(from = 1)
    static Installation of(WithHistory old) {
        boolean hasChanged = old.staged.isPresent() || !old.earlier.isEmpty();
        return new Installation(
                old.current,
                old.staged,
                old.reach,
                hasChanged ? Optional.of(Set.of()) : Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** Has a kernel run this. A host of release 0.5.0 knows only the call that has no trials. */
    Promise<Void> sendTo(Host host, String program, Trials trials, List<byte[]> jars) {
        return trials.equals(Trials.NONE)
                ? host.install(program, current, staged, reach, jars, doubtful, judged, records)
                : host.installWithTrials(program, this, trials, jars);
    }

    /** Whether a kernel switches when this follows {@code before}. While a jar is only sent or staged, the old code still runs. */
    boolean completesChangeTo(Installation before) {
        return !current.equals(before.current) || (staged.isEmpty() && before.staged.isPresent());
    }

    boolean isJudged(String digest) {
        return judged.isPresent() && judged.get().contains(digest);
    }
}
