package dev.vatline.node.warm;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** What a {@link ScratchVat} offers the others. */
interface ScratchAccount extends Remote {
    record Entry(long id, long amount, String memo) {}

    void link(ScratchAccount next);

    ScratchAccount next();

    Promise<Long> deposit(Entry entry);

    Promise<Long> hold(long id);

    Promise<Long> releaseAt(ScratchAccount holder, long id);

    Promise<Long> release(long id);
}
