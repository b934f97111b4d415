package dev.vatline.bench.chaos.program;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.bench.chaos.program.Sighting.Kind;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The first object of each of the workload's vats. It holds no money, unless a turn that threw has left a trace. */
public final class RecordingBank extends Recording<Void> implements Bank {
    private final Table<String, Bank> neighbours = table();
    private final Table<String, Account> byName = table();
    private final Table<Long, Account> byNumber = table();
    private final Table<String, Resolver<Account>> promised = table();
    private long opened;

    public RecordingBank(String name) {
        super(name);
    }

    @Override
    public Promise<Void> connect(Map<String, Bank> others) {
        others.forEach(neighbours::put);
        return Promise.done();
    }

    @Override
    public Promise<List<Account>> accounts(long first) {
        return Promise.of(byNumber.read(byNumber.range(first, null), PAGE_ROWS).rows().stream()
                .map(Table.Row::value)
                .toList());
    }

    @Override
    public Bank via(String message, String neighbour) {
        saw(Kind.REFERRED, message, neighbour, 0);
        return Objects.requireNonNull(neighbours.get(neighbour), neighbour);
    }

    @Override
    public Account open(String message, String name) {
        Account account = new RecordingAccount(name);
        byName.put(name, account);
        byNumber.put(opened++, account);
        Resolver<Account> resolver = promised.get(name);
        if (resolver != null) {
            promised.remove(name);
            resolver.resolve(account);
        }
        saw(resolver == null ? Kind.REFERRED : Kind.KEPT_PROMISE, message, name, 0);
        return account;
    }

    @Override
    public Account find(String message, String name) {
        saw(Kind.REFERRED, message, name, 0);
        return Objects.requireNonNull(byName.get(name), name);
    }

    @Override
    public Account whenOpened(String message, String name) {
        Deferred<Account> account = newPromise();
        promised.put(name, account.resolver());
        saw(Kind.PROMISED, message, name, 0);
        return account.promise().as(Account.class);
    }

    @Override
    public Account refuse(String message) {
        cents++;
        throw new IllegalArgumentException(message);
    }
}
