package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Leaves work unfinished. The saved folder holds these names, as it does those of {@link Desk} and its fields. */
interface Clerk extends Remote {
    /** A promise that only {@link #appoint} resolves. */
    Clerk successor();

    void appoint(Clerk clerk);

    /** Writes a line, and returns its number. */
    Promise<Long> note(String line);

    /** Sends a line to the successor of {@code other}, who is asked for once, and notes the answer when it comes. */
    void dictate(Clerk other, String line);

    void remind(String line, long days);

    void cancelLastReminder();

    Promise<List<String>> lines();
}
