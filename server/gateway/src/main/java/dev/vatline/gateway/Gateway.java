package dev.vatline.gateway;

import dev.vatline.gateway.call.CallBatch;
import dev.vatline.gateway.call.PlainCall;
import dev.vatline.gateway.capnweb.CapnWeb;
import dev.vatline.gateway.console.Console;
import dev.vatline.gateway.console.Monitoring;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.session.UnsentAnswers;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.topic.StoryPage;
import dev.vatline.gateway.topic.TopicPoll;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.gateway.web.WebServer;
import dev.vatline.node.WebPort;

/** All that a node serves on its web port. */
public final class Gateway extends WebServer {
    @Override
    protected void addRoutes(WebRoutes routes, WebPort.Site site) {
        long budgetBytes = Runtime.getRuntime().maxMemory() / 4;
        var memory = new CallerMemory(budgetBytes);
        var sessions = new WebSessions(site, memory, new UnsentAnswers(budgetBytes, System::nanoTime));
        CapnWeb.addRoutes(routes, sessions, memory);
        PlainCall.addRoutes(routes, sessions);
        TopicPoll.addRoutes(routes, sessions);
        CallBatch.addRoutes(routes, sessions);
        StoryPage.addRoutes(routes, sessions);
        Monitoring.addRoutes(routes, site);
        Console.addRoutes(routes, site.node());
    }
}
