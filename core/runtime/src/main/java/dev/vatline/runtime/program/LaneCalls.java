package dev.vatline.runtime.program;

import dev.vatline.api.Directory;
import java.util.List;

/** Finds where a program asks for a service's lane. Release 0.5.0 gave a new reference each time, and so renewed a broken one. */
public final class LaneCalls {
    private static final String DIRECTORY = Directory.class.getName().replace('.', '/');

    private LaneCalls() {}

    /** The jar cannot show whether it asks again after a failure. */
    public static List<String> in(byte[] jar) {
        return new SourceLines(new Jar(jar).classesOfVats())
                .sites()
                .filter(site -> site.members()
                        .anyMatch(member -> member.owner().asInternalName().equals(DIRECTORY)
                                && member.name().equalsString("service")))
                .map(Object::toString)
                .toList();
    }
}
