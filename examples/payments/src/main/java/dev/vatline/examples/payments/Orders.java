package dev.vatline.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.commons.lang3.StringUtils;
import org.iban4j.Iban;
import org.joda.money.Money;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Reads and signs the documents that payers send. */
public final class Orders {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Order(String reference, String from, String to, String amount) {}

    private Orders() {}

    public static String sign(String document, String secret) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
            return BaseEncoding.base16().lowerCase().encode(mac.doFinal(document.getBytes(UTF_8)));
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException(error);
        }
    }

    static Hub.Payment read(String document) {
        try {
            Order order = document.startsWith("<") ? readXml(document) : JSON.readValue(document, Order.class);
            return new Hub.Payment(
                    order.reference, iban(order.from), iban(order.to), Money.parse(order.amount), Hub.Status.PENDING);
        } catch (IOException | SAXException | ParserConfigurationException error) {
            throw new IllegalArgumentException("the order cannot be read", error);
        }
    }

    private static Order readXml(String document) throws IOException, SAXException, ParserConfigurationException {
        Element order = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new InputSource(new StringReader(document)))
                .getDocumentElement();
        return new Order(
                order.getAttribute("reference"),
                order.getAttribute("from"),
                order.getAttribute("to"),
                order.getTextContent());
    }

    private static Iban iban(String written) {
        return Iban.valueOf(StringUtils.deleteWhitespace(written));
    }
}
