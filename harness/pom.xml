<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.ringstream</groupId>
    <artifactId>ringstream</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>ringstream-harness</artifactId>
  <description>Workloads, an oracle, tests on real processes, and benchmarks.</description>

  <properties>
    <!-- Tests on real processes are named *IT. Those tagged "long" run only with -Plong. -->
    <excludedGroups>long</excludedGroups>
    <!-- One cluster at a time for about every five cores. A fault test uses three to five. -->
    <clusters.at.once>0.19C</clusters.at.once>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.ringstream</groupId>
      <artifactId>ringstream-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.ringstream</groupId>
      <artifactId>ringstream-testing</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <version>1.5.6.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <argLine>-Xmx4g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine>
          <forkCount>${clusters.at.once}</forkCount>
          <environmentVariables>
            <!-- So that the launcher never rebuilds the jars under a running cluster. -->
            <RINGSTREAM_LIB>${project.parent.basedir}/cli/target/lib</RINGSTREAM_LIB>
          </environmentVariables>
          <systemPropertyVariables>
            <ringstream.home>${project.basedir}/..</ringstream.home>
            <junit.jupiter.execution.timeout.default>10m</junit.jupiter.execution.timeout.default>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>long</id>
      <dependencies>
        <!-- So that the archive is built before the test that installs it. -->
        <dependency>
          <groupId>io.ringstream</groupId>
          <artifactId>ringstream-dist</artifactId>
          <version>${project.version}</version>
          <type>pom</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
      <properties>
        <excludedGroups/>
        <!-- At most. MachineShare holds some back while the cores are busy. -->
        <clusters.at.once>0.29C</clusters.at.once>
      </properties>
    </profile>
  </profiles>
</project>
