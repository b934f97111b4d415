package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A program's stored versions, as if this release had checked each.
 *
 * @param unsetFields the fields and tables that old objects may have got with zero or nothing in them
 */
public record PastUpgrades(Schema saved, Set<String> unsetFields) {
    /** Of jars in the order of their versions. One that this release refuses is left out. */
    public static PastUpgrades of(List<byte[]> jars) {
        Schema saved = Schema.empty();
        Conduct last = Conduct.UNKNOWN;
        Set<String> unset = new TreeSet<>();
        for (byte[] jar : jars) {
            try {
                Collection<ObjectType> types = LoadedProgram.load(jar).durableTypes();
                Upgrade upgrade = new Upgrade(saved, Schema.of(jar, types));
                Conduct conduct = Conduct.of(jar, types);
                unset.addAll(ConductCheck.unsetFields(upgrade, last, conduct));
                saved = upgrade.merged();
                last = conduct;
            } catch (ProgramRefused _) {
                // The next one is compared with the one before it.
            }
        }
        return new PastUpgrades(saved, unset);
    }
}
