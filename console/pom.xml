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

  <artifactId>ringstream-console</artifactId>
  <description>The web console that every node serves.</description>

  <build>
    <plugins>
      <!-- Of Cytoscape's 210 files, the console takes one and its licence. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>generate-resources</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.webjars.npm</groupId>
                  <artifactId>cytoscape</artifactId>
                  <version>3.33.1</version>
                  <includes>**/dist/cytoscape.esm.min.mjs,**/LICENSE</includes>
                  <outputDirectory>${project.build.outputDirectory}/io/ringstream/console/site/cytoscape</outputDirectory>
                  <fileMappers>
                    <org.codehaus.plexus.components.io.filemappers.FlattenFileMapper/>
                  </fileMappers>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
