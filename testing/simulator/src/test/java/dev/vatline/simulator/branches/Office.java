package dev.vatline.simulator.branches;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

public final class Office extends Durable<OfficeSteps> implements Branch, OfficeSteps {
    private final List<String> lines = new ArrayList<>();
    private final List<Resolver<Branch>> resolvers = new ArrayList<>();

    @Override
    public Promise<Integer> note(String line) {
        lines.add(line);
        return Promise.of(lines.size());
    }

    @Override
    public void pay(Bank bank, String payment) {
        Promise<String> answer = bank.wire(payment);
        after(answer).paid(answer);
    }

    @Override
    public void paid(Promise<String> answer) {
        lines.add(answer.get());
    }

    @Override
    public Branch undecided() {
        Deferred<Branch> later = newPromise();
        resolvers.add(later.resolver());
        return later.promise().as(Branch.class);
    }

    @Override
    public void decide(Branch branch) {
        resolvers.forEach(resolver -> resolver.resolve(branch));
        resolvers.clear();
    }

    @Override
    public Branch hop(String line, Branch next) {
        lines.add(line);
        return next;
    }

    @Override
    public void tour(Branch first, Branch second) {
        Promise<Integer> result =
                first.undecided().hop("hop 1", second).hop("hop 2", first).note("hop 3");
        after(result).toured(result);
    }

    @Override
    public void toured(Promise<Integer> result) {
        lines.add("toured to line " + result.get());
    }

    @Override
    public void openAt(Instant time) {
        later().open(time);
    }

    @Override
    public void open(Instant time) {
        if (now().isBefore(time)) {
            throw new IllegalStateException("closed");
        }
        lines.add("opened");
    }

    @Override
    public void remindAt(Instant time) {
        at(time).remind();
    }

    @Override
    public void remind() {
        lines.add("reminded");
    }

    @Override
    public Promise<List<String>> lines() {
        return Promise.of(lines);
    }
}
