package dev.vatline.examples.settlement;

import dev.vatline.api.Cursor;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.examples.settlement.Account.Position;
import java.util.List;

/** A bank in one vat. Each of its accounts is an object of its own. */
public final class Branch extends Durable<BranchSteps> implements Bank, BranchSteps {
    private static final int ACCOUNTS_AUDITED_AT_ONCE = 500;

    private final Table<String, Account> accounts = table();
    private final Table<String, Deferred<Account>> awaited = table();
    private final Table<String, Bank> correspondents = table();
    private long referrals;

    @Override
    public Account open(String owner) {
        if (accounts.containsKey(owner)) {
            throw new Refusal(owner + " already has an account at " + vatName());
        }
        Account account = new Ledger();
        accounts.put(owner, account);
        Deferred<Account> opening = awaited.get(owner);
        if (opening != null) {
            opening.resolver().resolve(account);
            awaited.remove(owner);
        }
        return account;
    }

    @Override
    public Account account(String owner) {
        Account account = accounts.get(owner);
        if (account == null) {
            throw new Refusal(owner + " has no account at " + vatName());
        }
        return account;
    }

    @Override
    public Account whenOpened(String owner) {
        if (accounts.containsKey(owner)) {
            return account(owner);
        }
        Deferred<Account> opening = awaited.get(owner);
        if (opening == null) {
            opening = newPromise();
            awaited.put(owner, opening);
        }
        return opening.promise().as(Account.class);
    }

    @Override
    public Promise<Void> connect(String name, Bank correspondent) {
        correspondents.put(name, correspondent);
        return Promise.done();
    }

    @Override
    public Bank via(String correspondent) {
        Bank next = correspondents.get(correspondent);
        if (next == null) {
            throw new Refusal(vatName() + " has no correspondent called " + correspondent);
        }
        referrals++;
        return next;
    }

    @Override
    public Promise<Long> referrals() {
        return Promise.of(referrals);
    }

    @Override
    public Promise<Position> audit() {
        return tally(Position.EMPTY, List.of(), accounts.all());
    }

    @Override
    public Promise<Position> tally(Position total, List<Promise<Position>> answers, Cursor rest) {
        Position sum = answers.stream().map(Promise::get).reduce(total, Position::plus);
        Table.Page<String, Account> page = accounts.read(rest, ACCOUNTS_AUDITED_AT_ONCE);
        if (page.rows().isEmpty()) {
            return Promise.of(sum);
        }
        List<Promise<Position>> asked =
                page.rows().stream().map(row -> row.value().position()).toList();
        return after(asked).tally(sum, asked, page.rest());
    }
}
