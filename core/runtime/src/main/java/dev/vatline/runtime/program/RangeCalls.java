package dev.vatline.runtime.program;

import java.util.List;
import java.util.regex.Pattern;

/** Finds where a program makes a range or a reversed view of a set or a map. Release 0.5.0 saved those, and this one refuses to. */
public final class RangeCalls {
    private static final Pattern MAKERS =
            Pattern.compile("java/util/(concurrent/)?\\w+(Set|Map)\\.((sub|head|tail)(Set|Map)|reversed)");

    private RangeCalls() {}

    /** The jar cannot show whether a view is then saved, or only read. */
    public static List<String> in(byte[] jar) {
        return new SourceLines(new Jar(jar).classesOfVats())
                .sites()
                .flatMap(site -> site.members()
                        .filter(member -> MAKERS.matcher(member.owner().asInternalName() + "." + member.name())
                                .matches())
                        .map(member -> site + ": " + member.name()))
                .toList();
    }
}
