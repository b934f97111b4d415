package dev.vatline.audit.check;

import dev.vatline.audit.vats.Streak;
import dev.vatline.audit.vats.Teller;
import java.util.List;

/** The books of tellers that paid each other while a backup was taken, once they have stopped. */
public record BooksEvidence(Claim claim, List<Teller.Books> books) implements Evidence {
    @Override
    public void judge(Verdict verdict) {
        for (int payer : Deliveries.upTo(books.size())) {
            Teller.Books own = books.get(payer);
            for (int payee : Deliveries.upTo(books.size())) {
                List<Streak> received = books.get(payee).received().get(payer);
                verdict.check(
                        claim,
                        received.equals(List.of(new Streak(1, own.rounds()))),
                        () -> payer + " sent " + own.rounds() + " payments, and " + payee + " got " + received);
            }
            verdict.check(claim, own.answers() == own.rounds() * books.size(), () -> "the answers in " + own);
        }
        verdict.check(claim, books.stream().mapToLong(Teller.Books::cents).sum() == 0, this::toString);
    }
}
