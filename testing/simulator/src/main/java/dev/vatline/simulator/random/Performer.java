package dev.vatline.simulator.random;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one interface of every object in a random run. */
interface Performer extends Remote {
    /** A message, a result, saved state or a row. */
    record Parcel(String text, List<Item> items) {}

    /** One of the two, and the name by which its sender knew it. */
    record Item(
            String name,
            @Nullable Performer callable,
            @Nullable Resolver<Parcel> resolver) {}

    /** The result may also be an object, because a random program decides only while it runs. */
    Promise<Parcel> perform(Parcel message);

    void hear(Parcel message);

    /** Only reads the references, so that the history can match their names to those that their sender used. */
    void meet(Parcel references);

    /** Does nothing, and leaves nothing in the history. */
    Promise<Void> knock();

    /** What its vat takes the time to be, in milliseconds. */
    Promise<Long> time();

    /** Sends each of the others an empty message, which opens the connections to them. */
    void greet(List<Performer> others);
}
