package dev.vatline.simulator;

import dev.vatline.client.Client;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.RoundRequest;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What {@code vatline vats each} asks for. */
public final class Rounds {
    private Rounds() {}

    public static RoundRequest calling(Client client, String name, String vats, String method, Object... arguments) {
        Scope scope =
                Objects.requireNonNull(References.handleOf(client.frontDesk())).scope();
        Packed message = Packed.of(Values.message(method, List.of(arguments), scope), scope);
        return new RoundRequest(
                name, vats, Optional.of(message), List.of(arguments).toString());
    }

    public static RoundRequest migrating(String name, String vats) {
        return new RoundRequest(name, vats, Optional.empty(), "");
    }
}
