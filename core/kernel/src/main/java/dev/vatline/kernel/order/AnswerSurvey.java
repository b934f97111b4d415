package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedList;
import dev.vatline.kernel.examine.PagedNumbers;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.store.Key;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/** The part of a {@link Survey} that finds who awaits the {@link KeptAnswers}. Each is named by its vat and its result. */
final class AnswerSurvey {
    private record Kept(int kernel, Key answer, List<Copy> copies) {
        void write(Encoder out) {
            out.number(kernel).name(answer.major()).name(answer.minor()).list(copies, Copy::write);
        }

        static Kept read(Decoder in) {
            return new Kept(in.count(), new Key(in.name(), in.name()), in.list(Copy::read));
        }
    }

    private final List<Kept> rows;
    private final PagedKeys answers;

    /** By an answer's number: the kernel where it is awaited. */
    private final PagedNumbers homes;

    AnswerSurvey(Longs.Pages pages) {
        rows = new PagedList<>(pages, Kept::write, Kept::read);
        answers = new PagedKeys(pages);
        homes = new PagedNumbers(pages);
    }

    void kept(int kernel, Key answer, List<Copy> copies) {
        rows.add(new Kept(kernel, answer, copies));
        answers.add(answer);
    }

    /** Notes that a vat in a kernel waits for an answer which is not on its way. */
    void awaited(Key answer, int home) {
        if (answers.contains(answer)) {
            homes.put(answers.add(answer), home);
        }
    }

    /** @param claim takes an awaited answer with its copies as being on its way, or returns false if it cannot be sent */
    void finish(BiPredicate<Key, List<Copy>> claim, BiConsumer<Integer, Repair> found) {
        for (Kept row : rows) {
            long number = answers.add(row.answer);
            int home = (int) homes.getOrDefault(number, Homes.NOWHERE);
            boolean isSent = home != Homes.NOWHERE && claim.test(row.answer, row.copies);
            if (isSent) {
                // Another kernel on the answer's way may have kept it too.
                homes.put(number, Homes.NOWHERE);
            }
            found.accept(
                    row.kernel,
                    new Repair.PassAnswer(row.answer.major(), row.answer.minor(), isSent, isSent ? home : row.kernel));
        }
    }
}
