package dev.vatline.bench.soak;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import java.time.Duration;
import java.util.List;

final class TraderVat extends Durable<TraderSteps> implements Trader, TraderSteps {
    static final long GAVE_UP = -1;

    private final Table<Integer, Long> nextSerials = table();
    private List<Trader> others = List.of();
    private long notes;
    private long outOfOrder;

    @Override
    public Promise<Void> meet(List<Trader> everyone) {
        others = everyone;
        return Promise.done();
    }

    @Override
    public Trader via(int other) {
        return others.get(other);
    }

    @Override
    public Promise<Long> echo(long value) {
        return Promise.of(value);
    }

    @Override
    public Promise<Long> note(int client, long serial) {
        notes++;
        outOfOrder += nextSerials.getOrDefault(client, 0L) == serial ? 0 : 1;
        nextSerials.put(client, serial + 1);
        return Promise.of(serial);
    }

    @Override
    public Trader refuse() {
        notes++;
        throw new Refusal("as asked");
    }

    @Override
    public Trader sibling() {
        return new TraderVat();
    }

    @Override
    public Trader pledge(Fate fate, long delayMillis) {
        Deferred<Trader> pledged = newPromise();
        after(Duration.ofMillis(delayMillis)).decide(pledged.resolver(), fate);
        return pledged.promise().as(Trader.class);
    }

    @Override
    public void decide(Resolver<Trader> resolver, Fate fate) {
        switch (fate) {
            case KEPT -> resolver.resolve(this);
            case REJECTED -> resolver.reject(new Refusal("as asked"));
            case DROPPED -> {}
        }
    }

    @Override
    public Promise<Long> ask(Trader promised, long value, long patienceMillis) {
        Promise<Long> answer = promised.echo(value);
        return within(Duration.ofMillis(patienceMillis), answer).conclude(answer);
    }

    @Override
    public Promise<Long> conclude(Promise<Long> answer) {
        return answer.isSettled() ? answer : Promise.of(GAVE_UP);
    }

    @Override
    public Promise<Void> abandon(int maker, int third, Fate fate, long delayMillis) {
        Trader promised = others.get(maker).pledge(fate, delayMillis);
        var _ = promised.sibling();
        others.get(third).ignore(promised);
        return Promise.done();
    }

    @Override
    public void ignore(Trader promised) {}

    @Override
    public Promise<Tally> tally() {
        return Promise.of(new Tally(notes, outOfOrder));
    }
}
