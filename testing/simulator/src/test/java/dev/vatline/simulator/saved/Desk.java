package dev.vatline.simulator.saved;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import java.time.Duration;
import java.util.List;

final class Desk extends Durable<DeskSteps> implements Clerk, DeskSteps {
    private static final int MOST_LINES = 1000;

    private final Table<Long, String> lines = table();
    private long count;
    private Resolver<Clerk> vacancy;
    private Clerk addressee;
    private Timer lastReminder;

    @Override
    public Clerk successor() {
        Deferred<Clerk> successor = newPromise();
        vacancy = successor.resolver();
        return successor.promise().as(Clerk.class);
    }

    @Override
    public void appoint(Clerk clerk) {
        vacancy.resolve(clerk);
    }

    @Override
    public Promise<Long> note(String line) {
        lines.put(count, line);
        return Promise.of(count++);
    }

    @Override
    public void dictate(Clerk other, String line) {
        if (addressee == null) {
            addressee = other.successor();
        }
        Promise<Long> number = addressee.note(line);
        after(number).answered(line, number);
    }

    @Override
    public void remind(String line, long days) {
        lastReminder = schedule(Duration.ofDays(days), steps -> steps.ring(line));
    }

    @Override
    public void cancelLastReminder() {
        lastReminder.cancel();
    }

    @Override
    public Promise<List<String>> lines() {
        return Promise.of(lines.read(lines.all(), MOST_LINES).rows().stream()
                .map(Table.Row::value)
                .toList());
    }

    @Override
    public void answered(String line, Promise<Long> number) {
        note(line + " is number " + number.get());
    }

    @Override
    public void ring(String line) {
        note(line);
    }
}
