package dev.vatline.bench.chaos.program;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** An object that keeps a record of its turns. Every other call to one carries its own name, as {@code message}. */
public interface Witness extends Remote {
    Promise<Statement> statement(long firstSighting);
}
