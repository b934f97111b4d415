package dev.vatline.simulator.recovery;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

final class BranchVat extends Durable<BranchSteps> implements Branch, BranchSteps {
    private static final int HOT = -1;

    private record Account(Branch branch, long sent) {}

    private final Table<Integer, Account> accounts = table();
    private final Table<Integer, Long> lastDeposits = table();
    private final int number;
    private int partners;
    private double hotPerSecond;
    private double allPerSecond;
    private double dueMillis;
    private long ticks;
    private long open;
    private long wrong;

    BranchVat(int number) {
        this.number = number;
    }

    @Override
    public Promise<Void> meet(Branch hot, List<Branch> others) {
        accounts.put(HOT, new Account(hot, 0));
        others.forEach(other -> accounts.put(partners++, new Account(other, 0)));
        others.forEach(Branch::greet);
        return Promise.done();
    }

    @Override
    public void greet() {}

    @Override
    public void start(double toHot, double toOthers) {
        hotPerSecond = toHot;
        allPerSecond = toHot + toOthers;
        dueMillis = now().toEpochMilli();
        scheduleTick(random());
    }

    @Override
    public void tick() {
        if (allPerSecond == 0) {
            return;
        }
        SplittableRandom random = random();
        int slot = random.nextDouble(allPerSecond) < hotPerSecond ? HOT : random.nextInt(partners);
        Account account = account(slot);
        long deposit = account.sent + 1;
        accounts.put(slot, new Account(account.branch, deposit));
        open++;
        Promise<Long> answer = account.branch.deposit(number * (partners + 1) + slot + 1, deposit);
        after(answer).answered(answer, deposit);
        scheduleTick(random);
    }

    @Override
    public void answered(Promise<Long> answer, long deposit) {
        open--;
        wrong += answer.succeeded() && answer.get() == deposit ? 0 : 1;
    }

    @Override
    public Promise<Books> stop() {
        allPerSecond = 0;
        return Promise.of(new Books(open, wrong));
    }

    @Override
    public Promise<Long> deposit(int sender, long deposit) {
        long last = Objects.requireNonNullElse(lastDeposits.get(sender), 0L);
        if (deposit != last + 1) {
            throw new Refusal("deposit " + deposit + " came after deposit " + last);
        }
        lastDeposits.put(sender, deposit);
        return Promise.of(deposit);
    }

    @Override
    public Branch partner(int slot) {
        return account(slot).branch;
    }

    @Override
    public Promise<Integer> askHot() {
        return account(HOT).branch.number();
    }

    @Override
    public Promise<Integer> number() {
        return Promise.of(number);
    }

    private Account account(int slot) {
        return Objects.requireNonNull(accounts.get(slot));
    }

    private SplittableRandom random() {
        return new SplittableRandom((long) number << 32 | ticks++);
    }

    private void scheduleTick(SplittableRandom random) {
        dueMillis += random.nextExponential() * 1000 / allPerSecond;
        at(Instant.ofEpochMilli((long) Math.ceil(dueMillis))).tick();
    }
}
