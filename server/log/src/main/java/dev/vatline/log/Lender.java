package dev.vatline.log;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Loan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica that has lost its checkpoint, or an early part of its log, cannot lead. But the rest may be the only copy of the last commits. So while it waits
 * at the gate and hears of no leader, it lends that log's end to each sound replica that is behind.
 */
final class Lender {
    /** The most loans that are sent at once, unless the borrower has more than that in conflict. */
    static final int WINDOW_PARTS = 16;

    private static final int ROUND_TICKS = 3;

    private final ReplicaContext context;
    private final DiskScope scope;
    private final Recovery recovery;
    private final Map<Integer, Answer> recent = new TreeMap<>();

    /** Where the logs ended for which this one had nothing. */
    private final Map<Integer, LogPosition> declined = new HashMap<>();

    private int ticks;
    private boolean isReading;
    private @Nullable Runnable afterReading;

    Lender(ReplicaContext context, DiskScope scope, Recovery recovery) {
        this.context = context;
        this.scope = scope;
        this.recovery = recovery;
    }

    void heard(int member, Answer answer) {
        if (recovery.mayLend()) {
            recent.put(member, answer);
        }
    }

    void tick() {
        if (isReading || ++ticks % ROUND_TICKS != 0) {
            return;
        }
        Map<Integer, Answer> borrowers = new TreeMap<>(recent);
        recent.clear();
        if (borrowers.values().stream().anyMatch(Answer::isLeader)) {
            return;
        }
        borrowers.entrySet().removeIf(entry -> !mayBorrow(entry.getKey(), entry.getValue()));
        if (!borrowers.isEmpty()) {
            isReading = true;
            scope.compute(() -> read(borrowers), loans -> send(borrowers, loans));
        }
    }

    /** Runs a task once the files are not being read, so that it may delete them. */
    void finish(Runnable then) {
        if (isReading) {
            afterReading = then;
        } else {
            then.run();
        }
    }

    /** What follows a lone voter's commits may be an old copy's work, which only looks newer. */
    private boolean mayBorrow(int member, Answer answer) {
        return !answer.isImpaired()
                && answer.settledVoters().size() > 1
                && !answer.last().equals(declined.get(member));
    }

    /** Blocks. */
    private Map<Integer, List<Loan>> read(Map<Integer, Answer> borrowers) {
        Map<Integer, List<Loan>> loans = new TreeMap<>();
        borrowers.forEach((member, answer) ->
                loans.put(member, recovery.peekAfter(answer, log -> cut(log, answer.last()))));
        return loans;
    }

    /** Cuts a log into loans, from its base to somewhat past the end of the borrower's. */
    private List<Loan> cut(Log log, LogPosition theirs) {
        List<Loan> loans = new ArrayList<>();
        long index = log.base().index();
        while (theirs.isBehind(log.last())
                && index < log.lastIndex()
                && (loans.size() < WINDOW_PARTS || index <= theirs.index())) {
            Loan loan = new Loan(log.position(index), log.last(), new ArrayList<>());
            for (int bytes = 0;
                    index < log.lastIndex() && bytes < context.tuning().partBytes(); ) {
                LogEntry entry = log.entry(++index);
                loan.entries().add(new LogEntry(index, entry.term(), entry.kind(), entry.payload()));
                bytes += LogEntry.OVERHEAD_BYTES + entry.length();
            }
            loans.add(loan);
        }
        return loans;
    }

    private void send(Map<Integer, Answer> borrowers, Map<Integer, List<Loan>> loans) {
        isReading = false;
        borrowers.forEach((member, answer) -> {
            List<Loan> lent = loans.getOrDefault(member, List.of());
            lent.forEach(loan -> context.peers().send(member, loan));
            if (lent.isEmpty()) {
                declined.put(member, answer.last());
            }
        });
        if (afterReading != null) {
            afterReading.run();
        }
    }
}
