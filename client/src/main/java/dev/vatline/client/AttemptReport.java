package dev.vatline.client;

import dev.vatline.api.Promise;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Report;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** How a worker's attempt ended, until the service has heard. An answer that cannot be sent becomes its call's failure. */
record AttemptReport(Report report, long weight, Loan references) {
    static AttemptReport of(long number, Outcome outcome, List<Held> references, boolean isFinal, WorkQueue intake) {
        Set<Held> all = Loan.reach(references);
        long bytes = outcome.sizeBytes()
                + all.stream()
                        .flatMap(held -> Stream.ofNullable(held.outcome()))
                        .mapToLong(Outcome::sizeBytes)
                        .sum();
        if (bytes > WorkerDesk.MOST_BYTES || all.size() > WorkerDesk.MOST_REFERENCES) {
            return unsendable(number, "TooLarge", "a service's answer can have 4 MiB and 1000 references");
        }
        Loan loan = new Loan();
        if (!references.stream().allMatch(loan::take)) {
            loan.end(intake);
            return unsendable(number, "Released", "the answer has a reference that its worker has released");
        }
        List<Promise<?>> promises = references.stream()
                .<Promise<?>>map(held -> References.promise(held, Object.class))
                .toList();
        Report report = switch (outcome) {
            case Outcome.Data(Value value) -> new Report(number, new Packed(value.bytes(), promises), null, null, true);
            case Outcome.Reference _ -> new Report(number, null, promises.getFirst(), null, true);
            case Outcome.Failure failure -> Report.failed(number, failure, isFinal);
        };
        return new AttemptReport(report, WorkerDesk.weigh(bytes, all.size()), loan);
    }

    static AttemptReport of(WorkerDesk.Notice notice, long number) {
        return new AttemptReport(notice.about(number), WorkerDesk.weigh(0, 0), new Loan());
    }

    static AttemptReport unsendable(long number, String type, String why) {
        var failure = new Outcome.Failure(Outcome.Certainty.THREW, type, why, Worker.ORIGIN);
        return new AttemptReport(
                Report.failed(number, failure, true), WorkerDesk.weigh(failure.sizeBytes(), 0), new Loan());
    }
}
