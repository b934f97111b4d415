package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A vat that holds references and follows plans. */
public interface Actor extends Remote {
    Promise<Void> meet(List<Actor> cast);

    /** One of the cast. */
    Actor colleague(int index);

    Target newTarget(Optional<Target> entrance);

    /** Follows a plan, and returns the reference that it ends with. */
    Target follow(Target reference, List<Move> plan);

    /** Follows a plan, and resolves a promise to the reference that it ends with. */
    void decide(Target reference, List<Move> plan, Resolver<Target> resolver);

    /** Puts the numbers from zero into an inbox, and returns its answers. */
    Promise<List<Integer>> fill(Inbox inbox, int count);

    Account newAccount(long cents);

    Alarm newAlarm();

    Bead newBead();

    Bead giveBack(Bead bead, Duration delay);
}
