package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** An object in a client. */
public interface Inbox extends Remote {
    Promise<Integer> put(int number);
}
