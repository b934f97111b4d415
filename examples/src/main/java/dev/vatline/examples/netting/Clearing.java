package dev.vatline.examples.netting;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;
import java.util.Map;

/** Collects what banks owe each other, and nets it a cycle at a time. */
public interface Clearing extends Remote {
    /** One debt. */
    record Payment(String payer, String payee, long cents) {}

    /**
     * One cycle's result.
     *
     * @param positions what each bank is owed, or owes if negative. They add up to zero.
     * @param paymentsMeanwhile how many payments joined later cycles while this one was being netted
     */
    record Netting(long payments, Map<String, Long> positions, long paymentsMeanwhile) {}

    /** Adds payments to the open cycle. */
    Promise<Void> submit(List<Payment> payments);

    /** Closes the open cycle and nets it. Payments go on meanwhile, into the next cycle. */
    Promise<Netting> net();

    /** How many payments are not yet netted. */
    Promise<Long> backlog();
}
