package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.AllowList.words;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What is known of some common libraries, whose caches no check could tell from state. See journal/design/libraries.md for how
 * the lists were made.
 */
final class ReviewedLibraries {
    /** Their {@link ReviewedFields} hold only constants and caches, unless one of the {@link #SETTERS} is called. */
    private static final Pattern PACKAGES = Pattern.compile("""
            ( com/google/(common|gson|thirdparty) | com/fasterxml/jackson | tools/jackson | kotlin | org/joda/money
            | org/apache/commons/(codec|collections4|csv|io|lang3|math3|text|validator) )/.*
            """, Pattern.COMMENTS);

    /** Values and collections, none of whose methods reads a clock. */
    private static final Pattern WITH_NO_CLOCK = Pattern.compile(
            "(com/google/common/collect/Immutable|kotlin/(Pair|TuplesKt|(collections|enums|jvm)/)|org/joda/money/).*");

    /** The members that change what later turns get from a library, or hand out something that does. Reflection can do either. */
    private static final Pattern SETTERS = Pattern.compile("""
              java/lang/( reflect/Field\\.[gs]et(Boolean|Byte|Char|Double|Float|Int|Long|Short)? | reflect/Method\\.invoke
                        | invoke/MethodHandles.Lookup\\.(findStatic|unreflect).* )
            | (com/fasterxml|tools)/jackson/( core/(\\w+\\.overrideDefault | io/CharTypes\\.get | util/InternCache\\.instance)
                                            | databind/.*(StdDateFormat\\.(getDefault|instance|set) | \\.getDateFormat) ).*
            | org/joda/money/CurrencyUnit\\.register.*
            | org/apache/commons/( codec/language/Soundex\\.setMaxLength | io/input/NullInputStream\\.INSTANCE
                                 | lang3/( ArrayUtils\\.SOFT_MAX.* | CharSet\\.COMMON | builder/\\w+\\.(getRegistry|setDefaultStyle)
                                         | reflect/\\w+\\.\\w+Static.* | time/CalendarUtils\\.INSTANCE )
                                 | math3/(genetics/\\w+\\.[gs]etRandomGenerator | .*\\.DEFAULT_RANDOMGENERATOR | util/BigReal\\.set.*)
                                 | validator/routines/\\w+\\.(setValidator|updateTLDOverride) )
            """, Pattern.COMMENTS);

    /** Jackson 2's mappers and factories are constants only while none of these is called. */
    private static final Pattern MAPPER_SETTERS = Pattern.compile("""
            com/fasterxml/jackson/.*(Mapper|Factory|Provider)\\.
            (activate|add|clear|coercion|config|deactivate|disable|enable|findAndRegister|register|set).*
            """, Pattern.COMMENTS);

    private static final Set<String> MAPPERS =
            words("com.fasterxml.jackson.", "core.JsonFactory databind.ObjectMapper");

    /** With the reviewed libraries' subclasses of them. All that their objects change is caches. */
    private static final Pattern CONSTANTS = Pattern.compile("""
              (com.fasterxml|tools).jackson.( core.(TokenStreamFactory|JsonPointer|type.TypeReference)
                                            | databind.(JavaType|ObjectMapper|ObjectReader|ObjectWriter|module.SimpleModule) )
            | com.google.common.( base.(CharMatcher|Converter|Joiner|Splitter) | collect.(DiscreteDomain|NaturalOrdering)
                                | escape.Escaper | hash.(AbstractHashFunction|HashCode) | io.BaseEncoding | net.MediaType
                                | reflect.TypeToken )
            | com.google.gson.(Gson|internal.*TypeImpl|reflect.TypeToken)
            | kotlin.(jvm.internal.CallableReference|text.Regex)
            | org.apache.commons.( codec.binary.BaseNCodec | csv.CSVFormat | lang3.(Range|math.Fraction|time.FastDateFormat)
                                 | text.translate.CharSequenceTranslator | validator.routines.\\w+Validator )
            | org.joda.money.(BigMoney|CurrencyUnit|Money|format.MoneyFormatter)
            """, Pattern.COMMENTS);

    /** Containers that never change, and the method that shows what each holds. Only that needs judging. */
    private static final Map<String, String> CONTAINERS = Map.of(
            "com.google.common.collect.ImmutableCollection", "toArray",
            "com.google.common.collect.ImmutableMap", "entrySet",
            "com.google.common.collect.ImmutableMultimap", "asMap",
            "com.google.common.collect.ImmutableRangeMap", "asMapOfRanges",
            "com.google.common.collect.ImmutableRangeSet", "asRanges",
            "com.google.common.collect.ImmutableTable", "rowMap",
            "kotlin.enums.EnumEntriesList", "toArray",
            "kotlin.collections.builders.ListBuilder", "toArray",
            "kotlin.collections.builders.SetBuilder", "toArray",
            "kotlin.collections.builders.MapBuilder", "entrySet");

    private ReviewedLibraries() {}

    static boolean has(String internalName) {
        return PACKAGES.matcher(internalName).matches();
    }

    static boolean hasNoClock(String internalName) {
        return WITH_NO_CLOCK.matcher(internalName).matches();
    }

    /** @param member a class's internal name, a dot and a member's name */
    static boolean isSetter(String member) {
        return SETTERS.matcher(member).matches();
    }

    static boolean isSetterOfMapper(String member) {
        return MAPPER_SETTERS.matcher(member).matches();
    }

    static boolean isMapper(Class<?> type) {
        return lineage(type).anyMatch(MAPPERS::contains);
    }

    static boolean isConstant(Class<?> type) {
        return has(SourceLines.nameOf(type))
                && (Enum.class.isAssignableFrom(type) || lineage(type).anyMatch(CONSTANTS.asMatchPredicate()));
    }

    /** The name of the method that shows an immutable container's contents, or empty for any other class. */
    static Optional<String> viewOf(Class<?> type) {
        return lineage(type)
                .flatMap(name -> Stream.ofNullable(CONTAINERS.get(name)))
                .findFirst();
    }

    private static Stream<String> lineage(Class<?> type) {
        return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .map(Class::getName);
    }
}
