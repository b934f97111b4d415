package dev.vatline.kernel.order;

import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedNumbers;
import dev.vatline.kernel.examine.PagedRecords;
import dev.vatline.kernel.store.Key;
import java.util.function.BiConsumer;

/** The part of a {@link Survey} that finds who awaits the {@link KeptAnswers}. Each is named by its vat and its result. */
final class AnswerSurvey {
    private record Kept(int kernel, Key answer) {}

    private final PagedRecords<Kept> rows;
    private final PagedKeys answers;

    /** By an answer's number: the kernel where it is awaited. */
    private final PagedNumbers homes;

    AnswerSurvey(Longs.Pages pages) {
        rows = new PagedRecords<>(
                pages,
                it -> new long[] {it.kernel, it.answer.major(), it.answer.minor()},
                it -> new Kept((int) it[0], new Key(it[1], it[2])));
        answers = new PagedKeys(pages);
        homes = new PagedNumbers(pages);
    }

    void kept(int kernel, Key answer) {
        rows.add(new Kept(kernel, answer));
        answers.add(answer);
    }

    /** Has an answer sent to a kernel, and returns false if no survivor has kept it. */
    boolean claim(Key answer, int home) {
        boolean isKept = answers.contains(answer);
        if (isKept) {
            homes.put(answers.add(answer), home);
        }
        return isKept;
    }

    void finish(BiConsumer<Integer, Repair> found) {
        rows.stream().forEach(row -> {
            long number = answers.add(row.answer);
            int home = (int) homes.getOrDefault(number, Homes.NOWHERE);
            boolean isAwaited = home != Homes.NOWHERE;
            // Another kernel on the answer's way may have kept it too.
            homes.put(number, Homes.NOWHERE);
            found.accept(
                    row.kernel,
                    new Repair.PassAnswer(
                            row.answer.major(), row.answer.minor(), isAwaited, isAwaited ? home : row.kernel));
        });
    }
}
