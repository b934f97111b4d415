package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The one kind of {@link Teller}. */
public final class Till extends Durable<TillSteps> implements Teller, TillSteps {
    private final List<List<Streak>> received = new ArrayList<>();
    private List<Teller> all = List.of();
    private int self;
    private boolean isStopped;
    private long cents;
    private long rounds;
    private long answers;

    @Override
    public Promise<Void> meet(int self, List<Teller> all) {
        this.self = self;
        this.all = all;
        all.forEach(_ -> received.add(new ArrayList<>()));
        return Promise.done();
    }

    @Override
    public void start() {
        pay();
    }

    @Override
    public void pay() {
        if (isStopped) {
            return;
        }
        rounds++;
        for (Teller payee : all) {
            long amount = 1 + (rounds + self) % 7;
            cents -= amount;
            Promise<Void> answer = payee.receive(self, rounds, amount);
            after(answer).answered(answer);
        }
        after(Duration.ofMillis(30)).pay();
    }

    @Override
    public void answered(Promise<Void> answer) {
        if (answer.succeeded()) {
            answers++;
        }
    }

    @Override
    public Promise<Void> stop() {
        isStopped = true;
        return Promise.done();
    }

    @Override
    public Promise<Void> receive(int payer, long number, long amount) {
        cents += amount;
        Streak.record(received.get(payer), number);
        return Promise.done();
    }

    @Override
    public Promise<Books> read() {
        return Promise.of(new Books(cents, rounds, answers, received));
    }

    @Override
    public Promise<List<Long>> issue(int count) {
        return Promise.of(Stream.generate(() -> uniqueId()).limit(count).toList());
    }
}
