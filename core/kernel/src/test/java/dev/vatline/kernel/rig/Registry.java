package dev.vatline.kernel.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;

/** The program of each kernel's host. It makes and ends vats, and keeps objects under names. */
public final class Registry {
    private Registry() {}

    /** Its result is the new vat's first object. */
    public static Value make(String name, String state) {
        return Wording.value("make " + name + " " + state);
    }

    public static Value keep(String name, long object) {
        return Wording.value("keep " + name, object);
    }

    public static Value find(String name) {
        return Wording.value("find " + name);
    }

    public static Value forget(String name) {
        return Wording.value("forget " + name);
    }

    public static Value end(String name) {
        return Wording.value("end " + name);
    }

    /** For the host of the kernel that the vat is in. */
    public static Value move(long root, int kernel) {
        return Wording.value("move " + kernel, root);
    }

    /** For the host of the kernel that a vat has moved to. */
    public static Value demolish(long root) {
        return Wording.value("demolish it", root);
    }

    public static Turn run(Delivery delivery) {
        String[] words = Wording.text(delivery.message()).split(" ", 3);
        long host = delivery.object();
        byte[] key = words[1].getBytes(UTF_8);
        Value row = delivery.row(key);
        Act forget = new Act.Put(host, key, null);
        return switch (words[0]) {
            case "make" -> {
                long root = delivery.fresh(Names.Kind.OBJECT);
                yield new Turn(
                        List.of(
                                new Act.MakeVat(root, words[1], "test", words[2].getBytes(UTF_8)),
                                new Act.Put(host, key, Wording.value("", root))),
                        new Outcome.Reference(root));
            }
            case "keep" -> new Turn(List.of(new Act.Put(host, key, delivery.message())), Outcome.Data.NOTHING);
            case "find" -> new Turn(List.of(), new Outcome.Reference(row.references()[0]));
            case "move" -> {
                long moved = delivery.fresh(Names.Kind.PROMISE);
                Act move = new Act.MoveVat(delivery.message().references()[0], Integer.parseInt(words[1]), moved);
                yield new Turn(List.of(move), new Outcome.Reference(moved));
            }
            case "demolish" ->
                new Turn(List.of(new Act.EndVat(delivery.message().references()[0])), Outcome.Data.NOTHING);
            case "forget" -> new Turn(List.of(forget), Outcome.Data.NOTHING);
            case "end" ->
                new Turn(
                        row == null ? List.of() : List.of(new Act.EndVat(row.references()[0]), forget),
                        Outcome.Data.NOTHING);
            default -> throw new AssertionError("the host cannot " + words[0]);
        };
    }
}
