package dev.vatline.audit.check;

import java.util.List;

/** The payments that were said to have succeeded, and the balances at the end. */
public record MoneyEvidence(long openingCents, List<Payment> paid, List<Long> balances) implements Evidence {
    /** Between accounts, by their places in the list of balances. */
    public record Payment(int from, int to, long cents) {}

    @Override
    public void judge(Verdict verdict) {
        for (int account : Deliveries.upTo(balances.size())) {
            long due = openingCents
                    + paid.stream()
                            .mapToLong(payment -> (payment.to == account ? payment.cents : 0)
                                    - (payment.from == account ? payment.cents : 0))
                            .sum();
            verdict.check(
                    Claim.MONEY,
                    balances.get(account) == due,
                    () -> "account " + account + " should have " + due + ": " + this);
        }
        long total = balances.stream().mapToLong(Long::longValue).sum();
        verdict.check(Claim.MONEY, total == openingCents * balances.size(), this::toString);
    }
}
