package dev.vatline.runtime.host;

import dev.vatline.kernel.turn.NameChange;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;

/** Reads which names a message to a {@link FrontDesk} is about. */
final class RequestNames {
    private RequestNames() {}

    /** A malformed message has none, and its host refuses it. */
    static List<NameUse> in(Value message) {
        try {
            ValueReader in = ValueReader.open(message, null);
            in.startList();
            return switch (in.nextName()) {
                case "service" -> List.of(new NameUse(in.nextName(), false, in.nextName()));
                case "lookup", "configureService", "describeService", "joinService" ->
                    List.of(new NameUse(in.nextName(), false));
                case "end", "createService", "expectCreation" -> List.of(new NameUse(in.nextName(), true));
                case "create" -> inRecord(in, true);
                case "move" -> inRecord(in, false);
                default -> List.of();
            };
        } catch (ValueException malformed) {
            return List.of();
        }
    }

    static NameChange changeIn(Value message) {
        return switch (Values.methodOf(message)) {
            case "create", "createService" -> NameChange.CREATION;
            case "end" -> NameChange.END;
            default -> NameChange.NONE;
        };
    }

    private static List<NameUse> inRecord(ValueReader in, boolean changesName) {
        List<NameUse> uses = new ArrayList<>(2);
        var _ = in.nextItem();
        in.startFields();
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            if (field.equals("name")) {
                uses.add(new NameUse(in.text(), changesName));
            } else if (field.equals("beside") && !in.isNull()) {
                uses.add(new NameUse(in.text(), false));
            }
            in.skip();
        }
        return uses.size() <= 2 ? uses : List.of();
    }
}
