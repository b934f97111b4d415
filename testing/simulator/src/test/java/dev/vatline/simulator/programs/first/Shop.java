package dev.vatline.simulator.programs.first;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;
import dev.vatline.simulator.programs.Till;

/** The first version of a deployed program. */
@SavedAs("Shop")
public class Shop extends Durable<ShopSteps> implements Till, ShopSteps {
    private int total;
    private String motto = "kept";

    @Override
    public Promise<Long> add(long cents) {
        total += (int) cents;
        return Promise.of((long) total);
    }

    @Override
    public Promise<Long> addAfter(Promise<String> gate, long cents) {
        return after(gate).opened(cents);
    }

    @Override
    public Promise<Long> opened(long cents) {
        return add(cents);
    }

    @Override
    public Promise<String> version() {
        return Promise.of("first, " + motto);
    }

    @Override
    public Till drawer() {
        return new Shop();
    }

    @Override
    public Till find(String vat) {
        return directory().lookup(vat, Till.class);
    }

    @Override
    public Promise<Void> spin() {
        while (total >= 0) {
            total |= 1;
        }
        return Promise.done();
    }
}
