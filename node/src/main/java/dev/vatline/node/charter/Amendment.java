package dev.vatline.node.charter;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.node.access.Token;
import dev.vatline.platform.Address;
import dev.vatline.runtime.Grant;
import java.util.List;

/** A change to the charter that an operator asks for. Each is safe to ask for again when its answer was lost. */
public sealed interface Amendment {
    record Add(String name, String region, Address address) implements Amendment {}

    /** Moves a running node's replicas elsewhere, and then removes it. */
    record Drain(String name) implements Amendment {}

    /** Adds a node in a dead one's region, and removes the dead one once its replicas have been rebuilt. */
    record Replace(String dead, String name, Address address) implements Amendment {}

    /** Gives up kernels that are lost for good, and the silent nodes that held them. With a region, also all its nodes. */
    record Abandon(List<Integer> kernels, String region) implements Amendment {}

    /** Says that nothing waits for these abandoned kernels any more, and that their heirs have their names. */
    record Repaired(List<Integer> kernels) implements Amendment {}

    /** Empties kernels and closes them. Their heirs are in the region, or in each one's own if that is empty. */
    record Retire(List<Integer> kernels, String region) implements Amendment {}

    /** Opens kernels again that are retired, or being retired. */
    record Keep(List<Integer> kernels) implements Amendment {}

    /** From the leader of a retiring kernel, once its vats have left. */
    record Emptied(int kernel) implements Amendment {}

    /** Moves every kernel's followers to where another placement has them. */
    record Place(Placement placement) implements Amendment {}

    record Issue(Token token) implements Amendment {}

    /** Gives all of a holder's tokens these rights, and every other that it has had. */
    record Widen(Grant more) implements Amendment {}

    record Revoke(String name) implements Amendment {}

    default void write(Encoder out) {
        switch (this) {
            case Add add -> out.tag(0).text(add.name).text(add.region).text(add.address.toString());
            case Drain(String name) -> out.tag(1).text(name);
            case Replace replace ->
                out.tag(2).text(replace.dead).text(replace.name).text(replace.address.toString());
            case Issue(Token token) -> token.write(out.tag(3));
            case Revoke(String name) -> out.tag(4).text(name);
            case Widen(Grant more) -> out.tag(5).bytes(more.encode());
            case Abandon(List<Integer> kernels, String region) ->
                out.tag(16).list(kernels, (kernel, to) -> to.number(kernel)).text(region);
            case Repaired(List<Integer> kernels) -> out.tag(17).list(kernels, (kernel, to) -> to.number(kernel));
            case Place(Placement placement) -> out.tag(18).choice(placement);
            case Retire(List<Integer> kernels, String region) ->
                out.tag(24).list(kernels, (kernel, to) -> to.number(kernel)).text(region);
            case Keep(List<Integer> kernels) -> out.tag(25).list(kernels, (kernel, to) -> to.number(kernel));
            case Emptied(int kernel) -> out.tag(26).number(kernel);
        }
    }

    static Amendment read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Add(in.text(), in.text(), address(in));
            case 1 -> new Drain(in.text());
            case 2 -> new Replace(in.text(), in.text(), address(in));
            case 3 -> new Issue(Token.read(in));
            case 4 -> new Revoke(in.text());
            case 5 -> new Widen(Grant.decode(in.bytes()));
            case 16 -> new Abandon(in.list(Decoder::count), in.text());
            case 17 -> new Repaired(in.list(Decoder::count));
            case 18 -> new Place(in.choice(Placement.values()));
            case 24 -> new Retire(in.list(Decoder::count), in.text());
            case 25 -> new Keep(in.list(Decoder::count));
            case 26 -> new Emptied(in.count());
            default -> throw Decoder.unknown("amendment", tag);
        };
    }

    private static Address address(Decoder in) {
        try {
            return Address.parse(in.text());
        } catch (IllegalArgumentException e) {
            throw new MalformedException("an address is not host:port");
        }
    }
}
