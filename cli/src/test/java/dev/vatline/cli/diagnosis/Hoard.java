package dev.vatline.cli.diagnosis;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Keeps promises unresolved, and objects in cycles. */
interface Hoard extends Remote {
    Promise<Void> hoard(int promises);

    /** Its calls wait for ever. */
    Hoard dam();

    Promise<Long> ask(Hoard other);

    Promise<Long> ping();

    Promise<String> label(String text);

    /** Makes two objects that hold each other, one here and one there, and forgets both. */
    void tangle(Hoard other);

    Hoard hold(Hoard other);

    void keep(Hoard other);
}
