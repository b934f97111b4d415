package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SafePlacesTest {
    /** Each stack is listed from its top. The package {@code app} is a deployed program's. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | java.util.HashMap$TreeNode.find java.util.HashSet.add app.App.run dev.vatline.kernel.Kernel.work
            true  | java.util.regex.Pattern$Branch.match app.App.<clinit> java.lang.Class.forName
            true  | java.util.HashMap.put dev.vatline.values.MapShape.read dev.vatline.kernel.Kernel.work
            false | dev.vatline.values.MapShape.read dev.vatline.kernel.Kernel.work
            false | java.util.HashMap.put dev.vatline.kernel.store.Cache.get dev.vatline.runtime.vat.RowTable.get app.App.run
            false | java.util.concurrent.ConcurrentHashMap.putVal java.time.ZoneId.of app.App.run
            true  | java.util.concurrent.ConcurrentHashMap.putVal java.util.AbstractCollection.addAll app.App.run
            true  | sun.security.provider.SHA2.implCompress com.sun.crypto.provider.HmacCore.engineDoFinal javax.crypto.Cipher.init app.App.run
            false | java.util.HashMap.put java.security.Provider.getService javax.crypto.Cipher.getInstance app.App.run
            true  | java.lang.StringBuilder.append org.slf4j.helpers.MessageFormatter.arrayFormat dev.vatline.runtime.logging.Loggers$Slf4jLogger.lambda app.App.run
            true  | java.math.BigInteger.modPow sun.security.rsa.RSACore.crtCrypt sun.security.rsa.RSASignature.engineSign app.App.run
            true  | java.math.BigInteger.modPow sun.security.rsa.RSACore$BlindingParameters.<init> sun.security.rsa.RSACore.getBlindingRandomPair sun.security.rsa.RSACore.priCrypt app.App.run
            false | java.util.Map.computeIfAbsent sun.security.rsa.RSACore.getBlindingRandomPair sun.security.rsa.RSACore.crtCrypt app.App.run
            false | java.util.HashMap.put java.lang.ClassLoader.loadClass app.App.run
            false | java.util.HashMap.put java.lang.ThreadLocal$ThreadLocalMap.set app.App.run
            false | java.util.HashMap.put java.util.Formatter.<clinit> app.App.run
            """)
    void anErrorIsThrownOnlyWhereNothingSharedIsHalfChanged(boolean isSafe, String frames) {
        StackTraceElement[] stack = Stream.of(frames.split(" "))
                .map(frame -> new StackTraceElement(
                        frame.startsWith("app.") ? "vat-program" : null,
                        null,
                        null,
                        frame.substring(0, frame.lastIndexOf('.')),
                        frame.substring(frame.lastIndexOf('.') + 1),
                        null,
                        1))
                .toArray(StackTraceElement[]::new);
        assertThat(SafePlaces.callerIn(stack) != null).isEqualTo(isSafe);
    }
}
