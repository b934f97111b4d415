package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.ProgramInfo;
import java.util.List;

/** Notes how each audited change has ended. One that was made is confirmed only once another kernel has a copy of its entry. */
record AuditOutcomes(HostAuditLog log, Hosts hosts) implements Steps.OfAuditLog {
    private static final int REASON_CHARACTERS = 400;

    /** One of this part's steps, by the type of the change's result. */
    interface Step<T> {
        Promise<T> save(HostSteps steps, AuditRetention.Key entry, Promise<T> result);
    }

    @Override
    public Promise<ProgramInfo> auditProgram(AuditRetention.Key entry, Promise<ProgramInfo> result) {
        return finish(entry, result, HostSteps::auditProgram);
    }

    @Override
    public Promise<Void> auditEnd(AuditRetention.Key entry, Promise<Void> result) {
        return finish(entry, result, HostSteps::auditEnd);
    }

    @Override
    public Promise<Directory.Entry> auditMove(AuditRetention.Key entry, Promise<Directory.Entry> result) {
        return finish(entry, result, HostSteps::auditMove);
    }

    /** A copy fails only if its kernel has been abandoned. When all have, others are chosen. */
    @Override
    public Promise<Void> auditCopied(AuditRetention.Key entry, List<Promise<Void>> copies) {
        return copies.stream().anyMatch(Promise::succeeded)
                ? Promise.done()
                : awaitAny(
                        entry, copies.stream().filter(copy -> !copy.isSettled()).toList());
    }

    /** It runs twice for a change that waits for a copy. The second time finds the outcome, and only passes the result on. */
    private <T> Promise<T> finish(AuditRetention.Key key, Promise<T> result, Step<T> again) {
        AuditEntry entry = log.entries().get(key);
        if (entry == null || !entry.outcome().equals(AuditEntry.STARTED)) {
            return result;
        }
        log.setEntry(
                key,
                entry.ending(result.failure()
                        .map(failure -> "failed: " + failure.type() + ": " + firstLine(failure.message()))
                        .orElse(AuditEntry.DONE)));
        boolean needsCopy = result.succeeded()
                && hosts.topology().clusterVersion() >= Versions.V6
                && !keepers().isEmpty();
        return needsCopy ? again.save(hosts.after(awaitAny(key, List.of())), key, result) : result;
    }

    private Promise<Void> awaitAny(AuditRetention.Key key, List<Promise<Void>> underWay) {
        List<Promise<Void>> copies = underWay.isEmpty() ? sendCopies(key) : underWay;
        return copies.isEmpty() ? Promise.done() : hosts.afterAny(copies).auditCopied(key, copies);
    }

    private List<Promise<Void>> sendCopies(AuditRetention.Key key) {
        AuditEntry entry = log.entries().get(key);
        return entry == null
                ? List.of()
                : keepers().stream()
                        .map(kernel -> hosts.at(kernel).keepAuditCopy(entry))
                        .toList();
    }

    private List<Integer> keepers() {
        return hosts.topology().kernelsApartFrom(hosts.ownKernel());
    }

    private static String firstLine(String text) {
        int[] start = text.lines()
                .findFirst()
                .orElse("")
                .codePoints()
                .limit(REASON_CHARACTERS)
                .toArray();
        return new String(start, 0, start.length);
    }
}
