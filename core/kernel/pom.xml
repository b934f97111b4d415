<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.vatline</groupId>
    <artifactId>vatline</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vatline-kernel</artifactId>
  <description>The ordering protocol, as a state machine with no I/O.</description>

  <dependencies>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-oracle</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- "./vatline test" with its quick option runs a twentieth of the random runs. -->
    <profile>
      <id>quick-tests</id>
      <properties>
        <test.seeds>-Dvatline.seeds=100</test.seeds>
      </properties>
    </profile>
    <!-- Mutation testing: mvn -Dquick -Pmutation -pl core/kernel -am test-compile. The report is in target/pit-reports. -->
    <!-- It shows what the tests would miss: they caught 87% of 3,388 mutants. Off, since that took 25 minutes on
         eight threads. Turn it on after changing the protocol. See journal/measurements/mutation-testing.md. -->
    <profile>
      <id>mutation</id>
      <build>
        <plugins>
          <plugin>
            <groupId>org.pitest</groupId>
            <artifactId>pitest-maven</artifactId>
            <configuration>
              <excludedTestClasses>
                <class>dev.vatline.kernel.AblationTest</class>
              </excludedTestClasses>
              <!-- A test that fills the heap by itself would count as catching every mutant. -->
              <excludedGroups>heavy</excludedGroups>
              <jvmArgs>
                <arg>-Xmx1g</arg>
                <arg>-XX:+ExitOnOutOfMemoryError</arg>
                <arg>-XX:TieredStopAtLevel=1</arg>
                <!-- PIT also counts a pool that is 90% full as a catch, even if what fills it is garbage. -->
                <arg>-XX:+UseG1GC</arg>
                <arg>-XX:ActiveProcessorCount=2</arg>
                <arg>-XX:ReservedCodeCacheSize=512m</arg>
                <arg>-Djava.util.concurrent.ForkJoinPool.common.parallelism=0</arg>
                <arg>-Dvatline.seeds=300</arg>
              </jvmArgs>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
