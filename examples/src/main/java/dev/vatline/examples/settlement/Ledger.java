package dev.vatline.examples.settlement;

import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.util.List;

/** An account, with a row for each change to its balance. */
final class Ledger extends Durable<LedgerSteps> implements Account, LedgerSteps {
    private final Table<Long, Long> changes = table();
    private long changeCount;
    private long balance;
    private long inFlight;
    private long inDoubt;
    private boolean closed;

    @Override
    public Promise<Long> deposit(long cents) {
        if (closed) {
            throw new DepositRefused("the account is closed");
        }
        if (cents <= 0 || cents > Long.MAX_VALUE - balance - inFlight - inDoubt) {
            throw new DepositRefused("cannot deposit " + cents + " cents");
        }
        book(cents);
        return Promise.of(balance);
    }

    @Override
    public Promise<Long> pay(Account to, long cents) {
        if (cents <= 0 || cents > balance) {
            throw new Refusal("cannot pay " + cents + " cents from a balance of " + balance);
        }
        // The debit, the call and the step are saved together, or not at all.
        book(-cents);
        inFlight += cents;
        Promise<Long> credit = to.deposit(cents);
        return after(credit).conclude(cents, credit);
    }

    @Override
    public Promise<Long> conclude(long cents, Promise<Long> credit) {
        inFlight -= cents;
        if (credit.succeeded()) {
            return Promise.of(balance);
        }
        // These failures are returned. Throwing them would undo this turn, and the refund with it.
        Failure failure = credit.failure().orElseThrow();
        if (tookNothing(failure)) {
            book(cents);
            return Promise.failed(new Refunded(failure));
        }
        inDoubt += cents;
        return Promise.failed(new InDoubt(failure));
    }

    /** A deposit that ran may have kept the money and failed afterwards, unless it says otherwise. */
    private static boolean tookNothing(Failure failure) {
        return switch (failure.certainty()) {
            case NOT_RUN -> true;
            case THREW -> failure.is(DepositRefused.class);
            case UNKNOWN -> false;
        };
    }

    @Override
    public Promise<Void> close() {
        closed = true;
        return Promise.done();
    }

    @Override
    public Promise<Position> position() {
        return Promise.of(new Position(balance, inFlight, inDoubt));
    }

    @Override
    public Promise<List<Long>> history(int limit) {
        List<Table.Row<Long, Long>> latest =
                changes.read(changes.all().reversed(), limit).rows();
        return Promise.of(latest.reversed().stream().map(Table.Row::value).toList());
    }

    private void book(long cents) {
        balance += cents;
        changes.put(changeCount++, cents);
    }

    private static final class Refunded extends Refusal {
        Refunded(Failure cause) {
            super(cause.message());
        }
    }

    private static final class InDoubt extends Refusal {
        InDoubt(Failure cause) {
            super(cause.getMessage());
        }
    }
}
