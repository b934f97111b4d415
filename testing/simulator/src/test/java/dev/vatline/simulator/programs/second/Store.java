package dev.vatline.simulator.programs.second;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;
import dev.vatline.simulator.programs.Till;
import java.util.ArrayList;
import java.util.List;

/** Renames a class, a field and a step, removes a field, and adds a field, a method, a step and a class. */
@SavedAs("Shop")
public class Store extends Durable<StoreSteps> implements Refunding, StoreSteps {
    static final class Drawer extends Store {}

    @SavedAs("total")
    private long takings;

    private final List<Long> recent = new ArrayList<>();

    @Override
    public Promise<Long> add(long cents) {
        takings += cents;
        recent.add(cents);
        return Promise.of(takings);
    }

    @Override
    public Promise<Long> addAfter(Promise<String> gate, long cents) {
        return after(gate).admitted(cents);
    }

    @Override
    public Promise<Long> refund(long cents) {
        return add(-cents);
    }

    @Override
    public Promise<Long> unlocked(long cents) {
        return add(cents);
    }

    @Override
    public Promise<Long> admitted(long cents) {
        return add(cents);
    }

    @Override
    public Promise<String> version() {
        return Promise.of("second");
    }

    @Override
    public Till drawer() {
        return new Drawer();
    }

    @Override
    public Till find(String vat) {
        return this;
    }

    @Override
    public Promise<Void> spin() {
        return Promise.done();
    }
}
