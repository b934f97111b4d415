package dev.vatline.audit.check;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Numbered calls on a published object, as two processes saw them. The first answered each number below {@code
 * answered} with 1, and the second answered all with 2.
 */
public record InboxEvidence(int answered, List<Call> first, List<Call> second, List<Integer> answers)
        implements Evidence {
    /** One delivery. */
    public record Call(int number, UUID callId) {}

    @Override
    public void judge(Verdict verdict) {
        int resumed = answers.size() - second.size();
        boolean inOrder = resumed >= 0
                && resumed <= answered
                && numbers(first).equals(Deliveries.upTo(first.size()))
                && numbers(second)
                        .equals(IntStream.range(resumed, answers.size()).boxed().toList());
        verdict.check(Claim.REDELIVERY, inOrder, this::toString);
        for (int number : Deliveries.upTo(answers.size())) {
            List<UUID> ids = Stream.concat(first.stream(), second.stream())
                    .filter(call -> call.number == number)
                    .map(Call::callId)
                    .distinct()
                    .toList();
            verdict.check(
                    Claim.REDELIVERY,
                    ids.size() == 1 && answers.get(number) == (number < resumed ? 1 : 2),
                    () -> "call " + number + ": " + this);
            ids.forEach(id -> verdict.checkUnique(Claim.REDELIVERY, id));
        }
    }

    private static List<Integer> numbers(List<Call> calls) {
        return calls.stream().map(Call::number).toList();
    }
}
