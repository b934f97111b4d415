package dev.vatline.audit.check;

import java.util.List;
import java.util.stream.Stream;

/** The changes that the operator asked for, and those that the cluster's audit log lists. */
public record LogEvidence(List<Asked> asked, List<Entry> entries) implements Evidence {
    /**
     * One command.
     *
     * @param change the action and its subject
     * @param isCertain whether the command succeeded, and no kernel has been abandoned since
     */
    public record Asked(String change, boolean isCertain) {}

    public record Entry(String change, String who, String outcome) {}

    @Override
    public void judge(Verdict verdict) {
        Stream.concat(asked.stream().map(Asked::change), entries.stream().map(Entry::change))
                .distinct()
                .forEach(change -> judge(verdict, change));
    }

    private void judge(Verdict verdict, String change) {
        List<Asked> tries =
                asked.stream().filter(it -> it.change.equals(change)).toList();
        List<Entry> listed =
                entries.stream().filter(it -> it.change.equals(change)).toList();
        long certain = tries.stream().filter(Asked::isCertain).count();
        long done = listed.stream().filter(it -> it.outcome.equals("done")).count();
        boolean isTrue = certain <= done
                && listed.size() <= tries.size()
                && listed.stream().allMatch(it -> it.who.equals("admin") && !it.outcome.equals("started"));
        verdict.check(Claim.AUDIT_LOG, isTrue, () -> tries + " is listed as " + listed);
    }
}
