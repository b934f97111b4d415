package dev.vatline.runtime.program;

import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import org.jspecify.annotations.Nullable;

/** The settings and expressions with which the JDK's XML readers still reach nothing but the text that they are given. */
final class XmlRules {
    /** The features that may be turned on. Those that read external entities still obey the ban on every protocol. */
    private static final Pattern FEATURES = Pattern.compile("""
              http://xml.org/sax/features/(external-(general|parameter)-entities|lexical-handler/parameter-entities
                                          |namespace-prefixes|namespaces|resolve-dtd-uris|string-interning
                                          |use-entity-resolver2|validation|xmlns-uris)
            | http://apache.org/xml/features/(allow-java-encodings|create-cdata-nodes|disallow-doctype-decl|dom/[\\w-]+
                                             |include-comments|nonvalidating/[\\w-]+|scanner/[\\w-]+|standard-uri-conformant
                                             |validation/(dynamic|warn-on-[\\w-]+)|warn-on-[\\w-]+)
            | http://javax.xml.XMLConstants/feature/secure-processing
            | http://java.sun.com/xml/stream/properties/(ignore-external-dtd|report-cdata-event)
            | javax.xml.stream.(is\\w+|supportDTD)
            | jdk.xml.resetSymbolTable
            """, Pattern.COMMENTS);

    /** The properties that may have any value: limits, and the program's own handlers. */
    private static final Pattern PROPERTIES = Pattern.compile("""
              (jdk.xml.|http://www.oracle.com/xml/jaxp/properties/)(\\w+Limit|cdataChunkSize|dtd.support|maxElementDepth)
            | http://xml.org/sax/properties/(declaration|lexical)-handler
            | http://apache.org/xml/properties/(input-buffer-size|locale)
            | javax.xml.stream.(allocator|reporter|resolver)
            """, Pattern.COMMENTS);

    private static final Set<String> PROTOCOL_LISTS = Set.of(
            XMLConstants.ACCESS_EXTERNAL_DTD,
            XMLConstants.ACCESS_EXTERNAL_SCHEMA,
            XMLConstants.ACCESS_EXTERNAL_STYLESHEET);

    private static final Pattern LITERAL = Pattern.compile("\"[^\"]*+\"|'[^']*+'");
    private static final Pattern PROPERTY_READ = Pattern.compile("system-property\\s*+\\(");

    private XmlRules() {}

    /** Takes a feature, an attribute or a property. Any feature may be turned off. */
    static boolean allowsSetting(String name, @Nullable Object value) {
        if (PROTOCOL_LISTS.contains(name)) {
            return "".equals(value);
        } else if (value instanceof Boolean isOn) {
            return !isOn || FEATURES.matcher(name).matches();
        }
        return PROPERTIES.matcher(name).matches();
    }

    /** The JDK's XPath has XSLT's {@code system-property}, and no setting removes it. */
    static boolean allowsPath(String expression) {
        return !PROPERTY_READ
                .matcher(LITERAL.matcher(expression).replaceAll("''"))
                .find();
    }
}
