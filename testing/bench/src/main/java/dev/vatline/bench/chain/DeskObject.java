package dev.vatline.bench.chain;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.bench.load.Mix;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** A desk, in the vat of its station. A timer drives it, so the load between vats needs nothing from outside. */
final class DeskObject extends Durable<DeskSteps> implements Desk, DeskSteps {
    /** A desk that is behind its schedule catches up by this many operations a turn. */
    private static final int OPERATIONS_PER_TURN = 50;

    private record Account(Station station, int number) {}

    private final Table<Integer, Station> links = table();
    private final Table<Integer, Account> accounts = table();
    private final Plan plan;
    private final int number;
    private final int accountCount;
    private boolean running;
    private double meanGapMillis;
    private double dueMillis;
    private long stopMillis;
    private int saturation;
    private int wantedHeld;
    private long operations;
    private long checksum;
    private long calls;
    private long open;
    private long held;
    private long wrong;

    DeskObject(Plan plan, int number, List<Station> neighbours, List<Station> stations, List<Integer> numbers) {
        this.plan = plan;
        this.number = number;
        this.accountCount = stations.size();
        for (int link = 0; link < neighbours.size(); link++) {
            links.put(link, neighbours.get(link));
        }
        for (int slot = 0; slot < accountCount; slot++) {
            accounts.put(slot, new Account(stations.get(slot), numbers.get(slot)));
        }
    }

    @Override
    public Promise<Void> keep(int promises, Duration limit) {
        stopMillis = now().plus(limit).toEpochMilli();
        wantedHeld = promises;
        while (held < wantedHeld) {
            hold(Mix.unit(nextId()));
        }
        return Promise.done();
    }

    @Override
    public Promise<Void> start(double callsPerSecond, Duration limit) {
        stopMillis = now().plus(limit).toEpochMilli();
        running = true;
        meanGapMillis = 1000 / (callsPerSecond * PeakMix.OPERATIONS_PER_CALL);
        dueMillis = now().toEpochMilli() + gapMillis(nextId());
        tick();
        return Promise.done();
    }

    @Override
    public Promise<Void> saturate(int wanted, Duration limit) {
        stopMillis = now().plus(limit).toEpochMilli();
        saturation = wanted;
        topUp();
        return Promise.done();
    }

    @Override
    public void tick() {
        running &= now().toEpochMilli() < stopMillis;
        if (!running) {
            return;
        }
        for (int i = 0; i < OPERATIONS_PER_TURN && dueMillis <= now().toEpochMilli(); i++) {
            long id = nextId();
            operate(id);
            dueMillis += gapMillis(id);
        }
        at(Instant.ofEpochMilli((long) Math.ceil(dueMillis))).tick();
    }

    @Override
    public void chainEnded(Station end) {
        finish(Promise.of(end).succeeded());
    }

    @Override
    public void answered(Promise<Long> answer, long id) {
        finish(answer.succeeded() && answer.get() == id);
    }

    @Override
    public void refused(Promise<Long> answer) {
        finish(answer.failure()
                .filter(failure -> failure.type().equals("Refusal"))
                .isPresent());
    }

    @Override
    public void released(Promise<Long> answer, long id) {
        held--;
        if (!answer.succeeded() || answer.get() != id) {
            wrong++;
        } else if (held < wantedHeld && now().toEpochMilli() < stopMillis) {
            hold(1);
        }
    }

    @Override
    public Promise<Void> stop() {
        running = false;
        saturation = 0;
        wantedHeld = 0;
        return Promise.done();
    }

    @Override
    public Promise<Ledger> ledger() {
        return Promise.of(new Ledger(checksum, calls, open, held, wrong));
    }

    private void operate(long id) {
        PeakMix operation = PeakMix.draw(Mix.unit(Mix.of(id, -1)));
        Account account = Objects.requireNonNull(accounts.get(Mix.below(accountCount, Mix.of(id, -2))));
        open++;
        calls += operation.calls;
        switch (operation) {
            case CHAIN -> {
                Chain chain = Chain.send(
                        plan,
                        id,
                        account.station,
                        account.number,
                        step -> plan.linkInto(Mix.below(plan.regions(), Mix.of(id, step, -1)), Mix.of(id, step)));
                checksum += chain.checksum();
                after(chain.end()).chainEnded(chain.end());
            }
            case HAND_OVER -> handOver(id, account);
            case OVERDRAFT -> {
                Promise<Long> answer = account.station.overdraw(id);
                after(answer).refused(answer);
            }
            case DEPOSIT -> {
                checksum += Plan.term(id, StationVat.DEPOSIT, account.number);
                Promise<Long> answer = account.station.deposit(id);
                after(answer).answered(answer, id);
            }
        }
    }

    /** The third vat's call must reach the account after this one's, though it takes another route. */
    private void handOver(long id, Account account) {
        int link = Mix.below(plan.links(), Mix.of(id, -3));
        checksum += Plan.term(id, StationVat.RESERVE, account.number)
                + Plan.term(id, StationVat.SETTLE_AT, plan.follow(number, link))
                + Plan.term(id, StationVat.SETTLE, account.number);
        Promise<Long> reserved = account.station.reserve(id);
        Promise<Long> settled = Objects.requireNonNull(links.get(link)).settleAt(account.station, id);
        open++;
        after(reserved).answered(reserved, id);
        after(settled).answered(settled, id);
    }

    private void hold(double shareOfLife) {
        long id = nextId();
        int link = Mix.below(plan.links(), id);
        checksum += Plan.term(id, StationVat.HOLD, plan.follow(number, link));
        Promise<Long> answer = Objects.requireNonNull(links.get(link))
                .hold(id, (long) (shareOfLife * PeakMix.PROMISE_LIFE.toMillis()));
        held++;
        calls++;
        after(answer).released(answer, id);
    }

    private void finish(boolean right) {
        open--;
        wrong += right ? 0 : 1;
        topUp();
    }

    private void topUp() {
        while (open < saturation && now().toEpochMilli() < stopMillis) {
            operate(nextId());
        }
    }

    private long nextId() {
        return Mix.of(plan.seed(), number, ~operations++);
    }

    private double gapMillis(long id) {
        return -meanGapMillis * Math.log(1 - Mix.unit(Mix.of(id, -4)));
    }
}
