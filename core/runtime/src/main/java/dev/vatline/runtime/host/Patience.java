package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.spi.CurrentTurn;
import java.util.List;

/** Waits for other kernels for a limited time. It counts a second at a time, so this kernel's own absence counts as only one. */
record Patience(Hosts hosts) implements Steps.OfPatience {
    /** The result comes once all the promises have settled, or the time is up. */
    @Override
    public Promise<Void> outwait(List<Remote> promises, int seconds) {
        if (seconds == 0 || promises.stream().allMatch(it -> Promise.of(it).isSettled())) {
            return Promise.done();
        }
        return CurrentTurn.get()
                .await(hosts.self(), promises, promises.size(), hosts.now().plusSeconds(1))
                .outwait(promises, seconds - 1);
    }
}
