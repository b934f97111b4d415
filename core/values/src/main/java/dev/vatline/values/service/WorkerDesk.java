package dev.vatline.values.service;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.SavedAs;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one worker can ask of a service. While it has calls it must keep asking, or they go to another. */
public interface WorkerDesk extends Remote {
    /** Any token that may serve can send this. No Java method has the name, and a service takes it from no caller. */
    String EXCHANGE = "service.exchange";

    /** Of a call or an answer, with the settled promises in it. */
    int MOST_BYTES = 4 << 20;
    /** In a call or an answer. */
    int MOST_REFERENCES = 1000;
    /** The most that the jobs or reports of one message weigh, unless there is only one. */
    int BATCH_BYTES = 1 << 20;

    /**
     * A call to attempt.
     *
     * @param number higher than that of every earlier call of its lane
     * @param id the idempotency key
     * @param lane empty if a node of release 0.5.0 leads the service
     */
    record Job(long number, UUID id, Packed message, Optional<String> lane, Optional<String> traceparent) {}

    /**
     * Jobs, and how to attempt them.
     *
     * @param work present if no more can be taken now. It settles once some may be.
     */
    record Batch(ServicePolicy policy, List<Job> jobs, Optional<Promise<Void>> work) {}

    /**
     * How an attempt ended: with exactly one of a value, an object or a failure.
     *
     * @param isFinal false for a failure that another attempt may not meet
     */
    record Report(
            long number,
            @Nullable Packed value,
            @Nullable Remote object,
            @Nullable Failure failure,
            boolean isFinal) {
        public static Report failed(long number, Outcome.Failure failure, boolean isFinal) {
            return new Report(number, null, null, Outcomes.toFailure(failure), isFinal);
        }
    }

    /** What a worker says without ending an attempt. It goes as a report with its call's number negated, which a service that does not know it ignores. */
    enum Notice {
        /** An attempt has timed out, and still runs. */
        OVERRUNS,
        /** Such an attempt has ended, or is no longer waited for. */
        HAS_ENDED,
        /** The worker that has the call is alive, though its own connection is full. */
        IS_ALIVE,
        /** The worker takes only the batches of topics. This is about no call. */
        ONLY_READS;

        public Report about(long number) {
            return new Report(-number, null, null, new Failure(Failure.Certainty.UNKNOWN, name(), "", ""), false);
        }

        public boolean isIn(List<Report> reports) {
            return reports.stream().anyMatch(report -> in(report).orElse(null) == this);
        }

        public static Optional<Notice> in(Report report) {
            Failure failure = report.failure();
            return report.number() >= 0 || failure == null
                    ? Optional.empty()
                    : Stream.of(values())
                            .filter(notice -> notice.name().equals(failure.type()))
                            .findFirst();
        }
    }

    /** The reports of a worker that must be given no caller's call. */
    static List<Report> ofReader(List<Report> reports) {
        return Stream.concat(Stream.of(Notice.ONLY_READS.about(1)), reports.stream())
                .toList();
    }

    /** What a call or an answer of this size counts as, in a batch or a backlog. */
    static long weigh(long bytes, int references) {
        return bytes + 256L * (1 + references);
    }

    /**
     * Reports attempts, and takes up to {@code room} more.
     *
     * @param posts whether the worker is a node, which serves only a service that has an endpoint
     */
    @SavedAs(EXCHANGE)
    Promise<Batch> exchange(List<Report> reports, int room, boolean posts);
}
