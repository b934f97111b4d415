package dev.vatline.simulator.scenario;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** The one remote interface of the scenarios. A script travels as its number on the {@link Stage}. */
interface Thing extends Remote {
    void tell(int script, List<Thing> arguments);

    Thing ask(int script, List<Thing> arguments);

    /** Runs a script on the members of a list that has settled. */
    void unpack(int script, Promise<List<Thing>> list);
}
