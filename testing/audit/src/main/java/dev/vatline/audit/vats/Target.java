package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** Writes down every note that it is sent. */
public interface Target extends Remote {
    /** Returns how many notes came before this one. */
    Promise<Integer> take(Note note);

    void tell(Note note);

    void carry(Note note, Target sentOn);

    /** Takes a note, sends itself another, and throws. */
    Promise<Integer> takeAndThrow(Note note);

    Promise<Integer> takeAndFail(Note note);

    /** Takes a note, and returns the result of sending it on. */
    Promise<Integer> takeAndRelay(Note note, Target next);

    /** A promise for this target, which {@link #open} resolves. */
    Target gate();

    void open();

    /** A promise whose resolver is let go. */
    Target abandoned();

    /** A promise that resolves to itself. */
    Target circular();

    /** Resolves once there are this many notes. */
    Promise<Integer> reach(int notes);

    Promise<List<Receipt>> read();
}
