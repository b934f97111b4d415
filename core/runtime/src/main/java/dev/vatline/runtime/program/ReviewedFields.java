package dev.vatline.runtime.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The static fields of the {@link ReviewedLibraries} that are known to hold constants or caches. A later release can add others. */
final class ReviewedFields {
    /** A final field of one of these types needs no review. */
    private static final Pattern IMMUTABLE = Pattern.compile(
            ".|Ljava/(lang/(Boolean|Byte|Character|Class|Double|Float|Integer|Long|Short|String)|math/\\w+|util/regex/Pattern);");

    /** Jackson names a package after each release. */
    private static final Pattern RELEASE = Pattern.compile("/v\\d+_\\d+_\\d+/");

    private static final Set<String> LISTED = load();

    private ReviewedFields() {}

    /** The names of a class's static fields that could hold state, and that nobody has reviewed. */
    static List<String> unlistedIn(ClassModel type) {
        String owner = RELEASE.matcher(type.thisClass().asInternalName()).replaceFirst("/");
        return type.fields().stream()
                .filter(field -> field.flags().has(AccessFlag.STATIC) && !isConstant(field))
                .map(field -> field.fieldName().stringValue())
                .filter(name -> !LISTED.contains(owner + "." + name))
                .toList();
    }

    /** A compiler's own fields, such as the table of a switch, never change. */
    private static boolean isConstant(FieldModel field) {
        return field.flags().has(AccessFlag.FINAL)
                && (field.flags().has(AccessFlag.SYNTHETIC)
                        || field.flags().has(AccessFlag.ENUM)
                        || IMMUTABLE.matcher(field.fieldType().stringValue()).matches());
    }

    /** Each line has a class and its fields. */
    private static Set<String> load() {
        try (InputStream in = Objects.requireNonNull(ReviewedFields.class.getResourceAsStream("reviewed-fields.txt"))) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" ", -1))
                    .flatMap(words -> Arrays.stream(words).skip(1).map(field -> words[0] + "." + field))
                    .collect(Collectors.toUnmodifiableSet());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
