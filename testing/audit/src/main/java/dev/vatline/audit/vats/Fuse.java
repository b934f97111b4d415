package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** An object whose step has a bug until it is repaired. */
public interface Fuse extends Remote {
    /** What the step writes down. */
    int STEP = -1;

    /** Saves a step that throws for as long as the promise is unsettled. */
    Promise<Void> arm(Promise<Boolean> repaired);

    /** Saves a step that writes down what should be a number. */
    Promise<Void> writeLater(Promise<Integer> number);

    /** Writes the number down, and returns all that has been written. */
    Promise<List<Integer>> write(int number);
}
