package dev.vatline.simulator.model;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Cursor;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

final class Clerk extends Durable<ClerkSteps> implements Desk, ClerkSteps {
    private final List<String> notes = new ArrayList<>();
    private final Table<String, Resolver<String>> questions = table();
    private final Table<String, Timer> reminders = table();
    private final Table<Desk, Integer> visits = table();
    private final Table<Integer, Long> numbers = table();

    @Override
    public Promise<List<String>> notes() {
        return Promise.of(notes);
    }

    @Override
    public Promise<Void> note(String text) {
        notes.add(text);
        return Promise.done();
    }

    @Override
    public Promise<Void> noteThenThrow(String text, Desk witness) {
        note(text);
        numbers.put(1, 1L);
        witness.note(text);
        remind(text, Duration.ofSeconds(1));
        throw new IllegalStateException("never mind " + text);
    }

    @Override
    public Promise<String> question(String topic) {
        Deferred<String> answer = newPromise();
        takeOver(topic, answer.resolver());
        return answer.promise();
    }

    @Override
    public void decide(String topic, String answer) {
        questions.get(topic).resolve(answer);
        questions.remove(topic);
    }

    @Override
    public void delegate(String topic, Desk deputy) {
        deputy.takeOver(topic, questions.get(topic));
        questions.remove(topic);
    }

    @Override
    public void takeOver(String topic, Resolver<String> resolver) {
        questions.put(topic, resolver);
    }

    @Override
    public Promise<List<String>> all(List<Promise<String>> answers) {
        return after(answers).gather(answers);
    }

    @Override
    public Promise<List<String>> gather(List<Promise<String>> answers) {
        return Promise.of(answers.stream()
                .map(answer -> answer.failure().map(failure -> failure.type()).orElseGet(answer::get))
                .toList());
    }

    @Override
    public Promise<String> first(Promise<String> one, Promise<String> another) {
        return afterAny(one, another).choose(one, another);
    }

    @Override
    public Promise<String> choose(Promise<String> one, Promise<String> another) {
        return one.isSettled() ? one : another;
    }

    @Override
    public Promise<String> waitFor(Promise<String> answer, Duration timeout) {
        return within(timeout, answer).look(answer);
    }

    @Override
    public Promise<String> look(Promise<String> answer) {
        if (answer.isSettled()) {
            return answer;
        }
        after(answer).noteLate(answer);
        return Promise.of("timed out");
    }

    @Override
    public void noteLate(Promise<String> answer) {
        note("late: " + answer.get());
    }

    @Override
    public void remind(String topic, Duration delay) {
        reminders.put(topic, schedule(delay, steps -> steps.ring(topic)));
    }

    @Override
    public void cancel(String topic) {
        reminders.get(topic).cancel();
    }

    @Override
    public void ring(String topic) {
        note(topic + " at " + now());
    }

    @Override
    public Promise<Instant> time() {
        return Promise.of(now());
    }

    @Override
    public Promise<Long> id() {
        return Promise.of(uniqueId());
    }

    @Override
    public Desk newDesk() {
        return new Clerk();
    }

    @Override
    public Promise<Integer> count(Desk visitor) {
        visits.put(visitor, visits.getOrDefault(visitor, 0) + 1);
        return Promise.of(visits.get(visitor));
    }

    @Override
    public Desk hire(String name) {
        Desk hired =
                directory().create(name, Desk.class, Blueprint.of(Clerk.class).beside(vatName()));
        hired.note("hired by " + vatName());
        return hired;
    }

    @Override
    public Promise<Void> noteAt(String vat, String text) {
        return directory().lookup(vat, Desk.class).note(text);
    }

    @Override
    public void fill(int from, int to) {
        for (int number = from; number < to; number++) {
            numbers.put(number, (long) number);
        }
    }

    @Override
    public Promise<Long> sum() {
        return add(numbers.all(), 0);
    }

    @Override
    public Promise<Long> add(Cursor rest, long total) {
        Table.Page<Integer, Long> page = numbers.read(rest, 10);
        long next = total + page.rows().stream().mapToLong(Table.Row::value).sum();
        return page.hasMore() ? after(Duration.ofMillis(10)).add(page.rest(), next) : Promise.of(next);
    }

    @Override
    public Promise<Integer> measure(byte[] bytes, Nest nest) {
        return Promise.of(bytes.length);
    }

    @Override
    public Promise<byte[]> produce(int bytes) {
        note("produced " + bytes);
        return Promise.of(new byte[bytes]);
    }
}
